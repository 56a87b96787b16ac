# Two faults at the failover of a critical camera (J3, J18, J42)

**J3, found by** a run with nodes stopped at random: an owner died 200 ms after its standby was replaced, and frames were lost. It does not reproduce, because a replaced standby
now keeps its session and imports its video. Without that, most seeds of `TestOwnerThatDiesAfterItsStandbyWasReplacedLosesNoFrame` and
`TestOwnerThatDiesWhileItsFormerStandbyIsSuspectedLosesNoFrame` fail.

**J18, found by** adding up timeouts: if the owner fails with the control leader, a split vote can take the lag above 5 s. No frame is lost.
`TestCriticalCameraWhoseOwnerDiesWithTheLeaderKeepsItsLag` models the election as a delay. It passes with the longest single election, and is expected to fail with a second
(`split-vote-lag`). A standby cannot fence without a new epoch, which needs a leader, and Raft bounds no number of split votes. A shorter election timeout would only
allow one more, and was not tried.

**J42, found by** a review: the fix that kept a provisional seal's limit out of `acknowledged_until` had no test. `TestLimitOfAProvisionalSealIsNotReportedAsAcknowledged` is one.
