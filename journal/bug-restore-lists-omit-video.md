# Lists omitted video during a restore

The operator tester, a model, found it. With five of nine record machines joined, lists answered 200 without 28 of 53 segments, whose epoch only the other four knew.

Gateways serve once a majority has returned the revocations, but the epochs are complete only later. A gateway's view now has `MayLackEpochs`, from a restore or quorum
recovery until control stops waiting. Every unexpired gap is then `unavailable`, and so is the time after the log unless its writer answers and is not fenced.
`TestGapsAreUnavailableWhileControlMayLackEpochs` fails without that, and the tester's script passes.

Cost: 503 for lists and playback across any gap during that time. An older gateway ignores the field, and an older leader does not set it.
Not covered: a restore stops waiting with three machines missing, and a sealed epoch that decommissions have left with fewer members can be known only to those.
