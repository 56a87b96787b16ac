# An import without `--partial` can be applied in part

**Found by** the clients tester, a model. Another admin changed a camera between the import's dry run and its real request. That row got 412, and the others were applied. The command said so and exited with 1.
The tester also read that a dry run places no camera. A test confirmed it: with ten capture nodes that have room for 1.9 cameras each, it accepted 11 cameras, of which the last was then refused.

**Cause.** A batch applied each camera separately, and its dry run added up only the cluster's totals.

**Fix.** A dry run now places its new cameras, and takes them back. The import sends `atomic=true`: the gateway stores nothing if one of its own checks or another dry run fails, and the leader checks and
commits the first 250 cameras in one step.

**Cost.** A new query parameter, and optional fields in the API's results and the control protocol, which earlier releases ignore. An import has one more dry run. One of 25,000 new cameras on 100 capture nodes held the
leader's writer for 0.7 s on a busy host.

**Open (`import-not-atomic`).** The commits after the first are not guarded, so a change in the moment after the last dry run still splits a file of over 250 cameras. One commit for 25,000 would hold the leader's only writer,
and so every failover, for its whole duration; that was not built. Undoing rows cannot take back a change of site or of URL. By reading, a dry run also keeps the stored cameras' old bitrates in the planner, whose trials it must
not end, and does not add up the growth of holds, so at the limit its answer can differ. Repeating the import completes it.

**Tests.** `TestImportThatMeetsConcurrentChangeAppliesNoRow`, and `atomic_batch_test.go` in the control and gateway packages. The latter has the expected failure.
