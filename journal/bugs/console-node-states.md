# Wrong node states and missing buttons

Console 24 and 27, found by the console tester, a model. A node that died during its decommission showed progress and had no button. A
removed node that ran had no Undrain. Without a quorum, a running control node was "Down".

**Cause.** The state outranked liveness, and an unknown control node was reported as not alive.

**Fix.** Liveness comes first, control nodes are "Unknown" without a leader, and the buttons follow from one function. A decommission reads
the status again and stops if the node's liveness differs from the dialog's text. A node that was marked down between those two requests was
still declared dead, so the request now has `if_alive`, which the control leader checks as it applies the change.

**Test.** `web/src/cluster/node-summary.test.ts`. `web/e2e/decommission.test.ts` kills a node before each of the two requests. The second case failed without `if_alive`.

**Cost.** A new optional parameter and control field. A gateway or leader of an earlier release ignores them, and has only the second read.
