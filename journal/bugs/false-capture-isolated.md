# The stop of a record node is blamed on a capture node

**Found by** the operator tester, a model, and repeated on real processes: with two record machines and every camera on one capture node, stopping one record
machine raised `capture_isolated` and moved the cameras.

**Cause.** A wait for storage is late after 750 ms, and a record node is declared down after about 4 s. In between, only other loaded capture nodes can confirm
its failure.

**Failed attempts.** An overdue heartbeat at the leader counted as confirmation. With a limit of 2 s the real run was unchanged. With 1.25 s one real run passed,
but the test still failed: heartbeats are 1 s apart, so the result depends on their phase. Both were undone.

**Fix.** The limit is the wait itself, so the phase no longer matters. A sole loaded node's wait counts against it only once the record node that it cannot reach has sent a heartbeat during that wait.
After 1.5 s of silence that record node counts as failed. On real processes, a kill, a stop, a cut and a pause each raised the warning before the change, and none afterwards. A lost route of the capture node
still raised it, after 2.1 s (2.4 s before; one run each).

**Cost.** That true warning can come up to a heartbeat after the wait began, instead of 750 ms. A pause or a cut of the record node that ends within 1.5 s looks like a stall of the capture node's link, and still counts against it.

**Tests:** `TestOnlyAnOwnerThatMissesARunningRecordNodeIsIsolated` and `TestSoleOwnerIsIsolatedAtTheRecordNodesNextHeartbeat`.

The control tester, a model, still got the warning in 4 of 20 crashes with a restart after 1 s: the new process's heartbeat came before the capture node had reconnected. For 2 s such a process now counts as failed, and
0 of 20 raised it (`TestQuickRestartOfARecordNodeDoesNotIsolateASoleOwner`).
