# A resumed capture node exceeded its memory budget (J29)

**Found by** a run of `failover.yaml`: after a pause of 8 s, a node with 50 cameras grew by 170 MiB in 2 s.

**Cause.** It had lost its cameras, so the video in its sockets went to the importer, and such segments used no credit.

**First attempt.** Above the budget they went to the spool at once. The sockets were still read faster than the spool wrote: 190 MiB over the run.

**Second attempt.** They used their camera's credit of 2 s while they were queued for the spool. A run with 120 cameras went from 153 to 76 MiB, but `failover.yaml` still grew by
159 MiB in its pause, against 158 before. A fenced owner's view also shows it as the owner for a moment, and its video then counted as a standby's.

**Fix.** A former writer's video counts toward the budget. While the spool is behind, its socket is not read until its last segment has been spooled. Blocking it until the import was
rejected: with a full spool, an import can wait for the frames that are held back.

**Result.** Sampled every 200 ms from the first tick after such a pause, the waiting video was at most 31 MiB. The RSS target of 128 MiB is still missed: 135 MiB in the pause, and 163 MiB in
the first 95 s, in one run on a busy host. The rest was not traced; idle pool buffers and the spool's encrypted copies are the suspects.

**Cost.** More spool writes on a former owner, which reads its sockets at the spool's speed.

**Tests.** `TestResumedNodeBoundsItsMemory`, `TestFencedOwnerWithAStaleViewHoldsOneSegmentWhileTheSpoolIsBehind`, `TestFormerOwnerSpoolsVideoAboveTheBudgetAtOnce`.
