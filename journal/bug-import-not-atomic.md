# An import without `--partial` can be applied in part

**Found by** the clients tester, a model. Another admin changed a camera between the import's dry run and its real request. That row got 412, and the others were applied. The command says so and exits with 1.

**Cause.** A batch applies each camera separately, in several control transactions.

**Open; no fix was tried in code.** One transaction cannot hold 25,000 cameras, so all or nothing needs staged changes in control, which a leader of an earlier release would not know. Undoing the applied rows
cannot restore a password, which the API never returns. Repeating the import completes it.

**Test.** `TestImportThatMeetsConcurrentChangeAppliesNoRow` is the expected failure.

By reading, the dry run also checks the cluster's totals but places no camera, so near the limit the last rows can fit no single capture node. That was not run.
