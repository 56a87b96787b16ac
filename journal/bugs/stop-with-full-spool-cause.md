# Video that a stop dropped for a full spool was listed as `capture_failover`

**Found by** the spool tester, a model, as a lead on real processes.

**Cause.** Segments that the spool refuses wait in memory, and no gap is open for them because they may still be stored. The exit dropped them without an event, so the gateway derived the cause of a crash.

**Fix.** After its last attempt to spool, the node publishes a `storage_unavailable` gap for them. A cause applies until the next one, so an owner also begins a `capture_failover` gap for the time that it is down.
Segments that were sent to a record node, or that another capture node may have, get no event: it could announce a gap that never exists.

**Measured.** Six cameras were stopped 20 s into an outage with a full spool. Each had one `capture_failover` gap before. Now its first 5 to 6 s are `storage_unavailable`.

**Cost.** Such a stop took 8 s instead of 6 s.

**Two related leads needed no change.** A camera's own outage while the spool is full is listed as `storage_unavailable`: the node is not reading that camera, and would have dropped its video.
A stop with a successor takes 81 s in a storage outage, because no handover can complete. The node spools meanwhile, six cameras had no gap, and the systemd unit allows 120 s.

**Tests.** `TestStopWithAFullSpoolNamesTheCauseOfTheVideoThatItDrops` failed without the fix. `TestStopThatSpoolsAllVideoPublishesNoGap` covers the ordinary stop.
