# A restart in a storage outage was listed as `capture_stalled`

**Found by** the history tester, a model, on every camera of a capture node that restarted with spooled video.

**Cause.** The new writer appends the spool first, so the restart's gap lies within its epoch. A writer announces only the gap before its first segment, and the gap index
took any hole within an epoch that has no event for a stall.

**Fix.** The gap index derives `capture_failover` for a hole within a writer's epoch that began before the epoch was opened (`precedesOwnEpoch`). That also corrects stored
gaps, and covers repeated restarts. It is the cause of lowest rank, so any event still wins.

**Rejected without a trial.** An event from the writer after each recovered run. The new process does not know why a run ended, and its event would outrank the earlier
process's `camera_unreachable` or `storage_unavailable`.

**Cost.** A stall whose event was lost is listed as `capture_failover` if its video was stored in an epoch that was opened later.

**Test.** The case "a restart between spooled and live video" of `TestFindGaps` fails without the fix. The tester's script with two restarts passes on real processes.
