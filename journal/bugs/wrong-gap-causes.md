# Gaps had the wrong cause (J27)

**Found by** reviews, and by scenario runs whose checker allowed a congested camera no cause of the cluster.

| case | fix | test |
| --- | --- | --- |
| A slow former owner asked once for its move, and the camera kept the blame. | It retries. | `TestOwnerThatNeverRecoveredDoesNotBlameItsCamera` |
| An owner died in a short outage. | Events of both the failed owner and the next recording node confirm each other. | `TestFindGaps` |
| A gap that had ended before its owner was cut off became `capture_failover`. | An import of that owner after the gap shows that it had recovered. | `TestFindGaps` |
| A stall during a drain was `capture_failover`. | The successor takes the cause from a predecessor that answers. | `TestStallDuringADrainIsNoFailover` |
| A congested camera that lost a trial was `capture_stalled`. | If its session still delivered and its node was no later than its peers, the gaps stay the camera's. In the planner's simulation, a node with 10% to 97% of the link that it needs never lost a camera for that reason. | `TestGapsOfASlowSessionAreTheCamerasUnlessItsNodeWasFailing` |
| A slow former owner's `capture_stalled` labelled a gap within its successor's epoch. Inferred from a run of `joins.yaml` without logs. | There, only the writer's own slowness counts. | `TestFindGaps` |
| Short runs counted as 1 s each, which hid an excess rate while the spool was behind. | Together they count for at most the time that has passed. | `TestBackpressureBlamesAnOverRateCameraWithShortRuns` |
| An open gap covered an acknowledged segment if the owner died without control. | It does not reproduce: an acknowledgement waits until a write quorum knows the watermark. | `TestOpenGapOfAnOwnerThatDiesWithoutControlCoversNoAcknowledgedSegment` |

[bug-gaps-without-an-owner.md](gaps-without-an-owner.md) has the time without an owner.

**Cost.** A congested route between one node and a few cameras now counts as theirs.

**Still open** (`camera-fault-blamed-on-cluster`). If only the former owner saw the outage, and its session was silent or its node was later than its peers, a cut-off
or slow node gives the same observations. The cause then stays on the cluster's side. The rule for lost trials alone took `congestion.yaml`, seed 3005, only from 26 to 23
such gaps, in one run each on a busy host. A run of `reconnect-storm.yaml` that blamed the cluster left no trace, and is probably this case.
`TestShortCameraOutageAtAMoveKeepsItsCause` is expected to fail.

**Failed attempt.** The former owner kept the camera's cause if the candidate had needed over 1.25 GOPs for its first keyframe. That passed
`TestCongestedCameraOfALateNodeKeepsItsCauseAtALostTrial`, but blamed the camera for a slow owner whose trial began with another candidate. A candidate can be slow for its own reasons.
