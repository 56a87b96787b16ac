# Lists omitted video during a restore

The operator tester, a model, found it. With five of nine record machines joined, lists answered 200 without 28 of 53 segments, whose epoch only the other four knew.

Gateways serve once a majority has returned the revocations, but the epochs are complete only later. A gateway's view now has `EpochsLostSince`, from a restore or quorum
recovery until control stops waiting. Every unexpired gap is then `unavailable`, and so is the time after the log unless its writer answers and is not fenced.
`TestGapsAreUnavailableWhileControlMayLackEpochs` fails without that, and the tester's script passes.

The first version also marked every gap after a quorum recovery, and the audit's `TestRecoveryFaults` failed on 503 for a gap from before the loss. A recovery marks only the
time after the survivor's last revision while its record nodes are up and about to merge. With two or more absent it marks every gap, since a lost import can fill any.

Cost: 503 for lists and playback across any gap during that time. An older gateway ignores the field, and an older leader does not set it.

## An old import during the merge

The control fixer, a model, noted that a recovery still omitted an import into an older gap while running record nodes merged. Refusing those reads breaks the promise
that a control fault does not affect playback. So the view has `AreRecordsMerging`, and a read waits for it to end, for at most 5 s; after that every gap is `unavailable`.
A read also keeps the settings from its start, since the merge could end between reading the camera and reading them. Cost: that delay, for every video read.
`TestGatewayViewShowsTheMergeThatReturnsAnOldImport` and `TestOldGapIsListedOnlyAfterTheRecordsHaveMerged` show it.

## Video that did not come back

The control developer, a model, found two cases by reading, in which a record node that returned late left its acknowledged video unlisted for good.

- The header keeps 32 elections, and a record from before the oldest was not taken as lost. `LostRanges` now keeps those with a loss apart.
  `TestLostImportOnMissingNodesIsUnavailableAndReturnsAfterManyElections` shows it.
- A lost open epoch was taken as pruned once its predecessor, which ends just after it opens, had been. It was still open at the record's revision, so that time counts.
  `TestLostOpenEpochReturnsAfterItsPredecessorWasPruned` shows it.
