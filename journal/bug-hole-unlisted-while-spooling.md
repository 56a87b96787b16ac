# A crash's gap vanished while the owner spooled (history 7)

**Found by** the history tester, a model. After a capture node returned without control, the timeline had neither video nor a gap for its 12 s of
downtime.

**Cause.** After the end of the log, the gap index assumed that a receiving owner had all video, unless its state was `connecting`.

**Fix.** The owner reports the intervals that it does not hold, from its backlog, which includes an earlier process's spool. The index lists them
whatever the state.

**Cost.** One more pass over the backlog for each status.

**Tests.** `TestOwnerThatCannotOpenAnEpochReportsTheVideoThatItLacks` and `TestFindGaps`.
