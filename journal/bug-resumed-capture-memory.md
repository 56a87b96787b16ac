# A resumed capture node exceeded its memory budget (J29)

**Found by** a run of `failover.yaml`: after a pause of 8 s, a node with 50 cameras grew by 170 MiB in 2 s.

**Cause.** It had lost its cameras, so the video in its sockets went to the importer, and such segments used no credit.

**First attempt.** Above the budget they went to the spool at once. The sockets were still read faster than the spool wrote: 190 MiB over the run.

**Fix.** They use their camera's credit while they are queued for the spool. Charging them until their import was rejected: with a full spool, an import can wait for the frames
that the credit holds back. With 120 cameras on three nodes and one such pause, the growth went from 153 to 76 MiB, in one run each on a busy host.

**Cost.** More spool writes on a former owner, which reads its sockets at the spool's speed.

**Tests.** `TestResumedNodeBoundsItsMemory`, `TestFormerOwnerSpoolsVideoAboveTheBudgetAtOnce`.
