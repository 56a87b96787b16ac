# A crash's gap vanished while the owner spooled (history 7)

**Found by** the history tester, a model. After a capture node returned without control, the timeline had neither video nor a gap for its 12 s of
downtime.

**Cause.** After the end of the log, the gap index assumed that a receiving owner had all video, unless its state was `connecting`.

**Fix.** The owner reports the intervals that it does not hold, from its backlog, which includes an earlier process's spool. The index lists them
whatever the state.

**Cost.** One more pass over the backlog for each status.

**Tests.** `TestOwnerThatCannotOpenAnEpochReportsTheVideoThatItLacks` and `TestFindGaps`.

**A second case,** found by reading. The intervals ended with the newest held video. If the owner had discarded its last video, as after a change of `main_url`, and the
camera was offline, nothing listed the time before the open gap. They now end with the newest received frame: `TestDiscardedVideoBeforeAnOutageIsReportedAsUnheld`.

**A third case,** found by the history tester after a staggered restart. The intervals began at the limit of a provisional seal, and the final seal ended the log before the outage.
Until the writer's first acknowledgement they now begin at the end of the log: `TestOutageBeforeTheLimitOfAProvisionalSealIsReportedAsUnheld`.
