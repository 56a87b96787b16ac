# Lists omitted video during a restore

The operator tester, a model, found it. With five of nine record machines joined, lists answered 200 without 28 of 53 segments, whose epoch only the other four knew.

Gateways serve once a majority has returned the revocations, but the epochs are complete only later. A gateway's view now has `EpochsLostSince`, from a restore or quorum
recovery until control stops waiting. Every unexpired gap is then `unavailable`, and so is the time after the log unless its writer answers and is not fenced.
`TestGapsAreUnavailableWhileControlMayLackEpochs` fails without that, and the tester's script passes.

The first version also marked every gap after a quorum recovery, and the audit's `TestRecoveryFaults` failed on 503 for a gap from before the loss. A recovery now marks only the
time after the survivor's last revision, so an import of earlier video that it lacks is omitted until its record nodes have merged.

Cost: 503 for lists and playback across any gap during that time. An older gateway ignores the field, and an older leader does not set it.
Not covered: a restore stops waiting with three machines missing, and a sealed epoch that decommissions have left with fewer members can be known only to those.
