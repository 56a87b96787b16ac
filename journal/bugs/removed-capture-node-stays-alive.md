# A removed capture node stayed alive after it was erased

**Found by** the operator tester, a model: after a decommission and a change of the control leader, `removed_node_running` stayed although the machine was off, so the cluster was never healthy.

**Cause.** Only the planner declares a capture node dead, and a new leader gave it only the nodes that are not removed.

**Fix.** It gets every capture node, as it did under the leader that removed the node. The tester's script passes. **Test:** `TestNewLeaderNoticesThatARemovedCaptureNodeStops`.
