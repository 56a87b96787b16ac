# Draining the last detect node stopped all analysis

Console 7, found by the console tester, a model. The node showed Drained at once, and an intrusion was missed.

**Cause.** Control removed a draining detect node from every capture node's subset, and counted no camera for it.

**Fix.** It stays in the subsets, and gets frames only while no active node works. Until one does, its camera count is the number of cameras
that need a detect node, so the CLI, the console and a decommission all wait.

**Cost.** Capture nodes keep an idle connection to a drained detect node.

**Tests.** `TestLastWorkingDetectNodeKeepsItsWork`, `TestDrainingDetectorIsUsedOnlyWhileNoOtherWorks`.
