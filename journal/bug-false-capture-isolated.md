# The stop of a record node is blamed on a capture node (open)

**Found by** the operator tester, a model, and repeated on real processes: with two record machines and every camera on one capture node, stopping one record
machine raised `capture_isolated` and moved the cameras.

**Cause.** A wait for storage is late after 750 ms, and a record node is declared down after about 4 s. In between, only other loaded capture nodes can confirm
its failure.

**Failed attempts.** An overdue heartbeat at the leader counted as confirmation. With a limit of 2 s the real run was unchanged. With 1.25 s one real run passed,
but the test still failed: heartbeats are 1 s apart, so the result depends on their phase. Both were undone.

**Not tried.** The trial's candidate, or an idle capture node, could report whether it reaches the record node.
**Test:** `TestOnlyAnOwnerThatMissesARunningRecordNodeIsIsolated`, expected to fail.
