# Wrong node states and missing buttons

Console 24 and 27, found by the console tester, a model. A node that died during its decommission showed progress and had no button. A
removed node that ran had no Undrain. Without a quorum, a running control node was "Down".

**Cause.** The state outranked liveness, and an unknown control node was reported as not alive.

**Fix.** Liveness comes first, control nodes are "Unknown" without a leader, and the buttons follow from one function. A decommission reads
the status again and stops if the node's liveness differs from the dialog's text. A node that is declared down between those two requests is
still declared dead; the gateway separately refuses, without `force`, what it knows to be unsafe.

**Test.** `web/src/cluster/node-summary.test.ts`. `web/e2e/decommission.test.ts` has the second read, and the remaining race as the
expected failure `decommission-of-dying-node`. Only the control leader can close it, with the expected liveness as a condition of the request. That was not attempted.

**Cost.** None.
