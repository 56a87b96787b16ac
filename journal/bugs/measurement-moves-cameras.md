# A node's first measurement moved healthy cameras

**Found by** `TestRecordingAndMotionAlerts`, which failed in CI with a `discontinuity` of 1 ms after a rebalancing move among four cameras. On a busy host, 3 of 6 runs had such a move and 2 failed.

**Wrong guesses.** That the join's proof had failed, and that a late heartbeat had skewed the placement. The gap was right: GStreamer's server plays the clip from its start to each client, so two sessions share
no frame. And a log of each placement showed two cameras on each node every time.

**Cause.** Since admission uses the measured cost of decoding, so did the utilization by which nodes are balanced. A node assumes 0.03 cores for a substream until it has measured one, and then declared 0.008.
Of two equal nodes, the one that measured first looked 3.6 times as large, at 0.1% and 0.4% of their capacity. Later revisions would do the same: the declared cost stays anywhere between 1 and 1.8 times the measured one,
and balance tolerates 10%. The cost also describes a node's current cameras and not the node, so a move changes it. `bb87e2b` had one constant.

| option | verdict |
| --- | --- |
| No rebalancing until every node has measured | An empty node never measures, and the revisions remain. |
| The larger of the measured and the assumed cost | Cameras that cost more than 0.03 cores would still move at every revision. |
| No rebalancing below some utilization | A returned node would stay empty, and a loaded cluster would keep the moves. |
| **Balance by the declared capacity; the measured cost only limits** | Chosen. It still decides admission, a node's rank and whether a camera fits, and a rebalancing move may not use the target's reserve. A node that really lacks CPU is relieved by its CPU pressure. |

**Tests.** `TestMeasuredDecodingCostStartsNoTrial` and `TestRebalancingKeepsTheReserveOfANodeWithExpensiveCameras`.
