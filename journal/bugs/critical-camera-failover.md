# Two faults at the failover of a critical camera (J3, J18, J42)

**J3, found by** a run with nodes stopped at random: an owner died 200 ms after its standby was replaced, and frames were lost. It does not reproduce, because a replaced standby
now keeps its session and imports its video. Without that, most seeds of `TestOwnerThatDiesAfterItsStandbyWasReplacedLosesNoFrame` and
`TestOwnerThatDiesWhileItsFormerStandbyIsSuspectedLosesNoFrame` fail.

**J18, found by** adding up timeouts: if the owner fails with the control leader, a split vote can take the lag above 5 s. No frame is lost.
`TestCriticalCameraWhoseOwnerDiesWithTheLeaderKeepsItsLag` models the election as a delay. It passes with the longest single election, and is expected to fail with a second
(`split-vote-lag`). A standby cannot fence without a new epoch, which needs a leader, and Raft bounds no number of split votes.

The control developer, a model, tried an election timeout of 0.5 s instead of 1 s. After 36 stops of a leader, elections took 0.38 to 0.87 s instead of 0.78 to 1.77 s, and neither setting
had a split vote. But on real processes 2 of 10 pauses of the leader for 0.6 s changed it, against none of 10. Each such election delays every failover and change, so the
common case would pay for a rare one that loses no frame, and the bound would still not hold. It was not kept.

**J42, found by** a review: the fix that kept a provisional seal's limit out of `acknowledged_until` had no test. `TestLimitOfAProvisionalSealIsNotReportedAsAcknowledged` is one.
