# A recovery dropped a camera's open epoch

The operator tester, a model, found it: after `recover-quorum` on an emptied machine, up to 84 of 171 acknowledged segments were no longer listed, and no loss was reported.

A merge refused an open epoch that had opened before the camera's `ExpiredBefore`, taking it for one that was pruned. An import ends a few tenths of a second after
its successor opens, so pruning the import made that true of the current epoch. The placeholder that a record creates then refused it from every source.

An epoch now counts as pruned only by a complete copy of the camera that has allocated its number. `TestRecordReturnsAnOpenEpochThatOpenedBeforeTheEndOfAPrunedImport`
fails without that, and the tester's script passes with and without a backup.

Cost: a very stale record can give a placeholder an open epoch that had been pruned. It is then fenced and pruned again.
