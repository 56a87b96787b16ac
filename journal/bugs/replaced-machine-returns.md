# A machine that returned after `join --replace` acted under its former names

**Found by** the operator tester, a model, in three forms. A returning record machine took its name back at the next election, and acknowledged segments vanished from the lists.
A returning control machine and its replacement evicted each other from Raft until one crash ended the quorum. A returning capture machine recorded and alerted beside its replacement.

**Cause.** Both machines had valid certificates for one name. Only the leader's memory told them apart, and only for heartbeats.

**Fix.** The join server revokes the certificates of each name that a machine takes from another address, and then issues the new ones. It leaves the join tokens valid, and checks the caller's token again
afterwards, so that a simultaneous revocation still wins. The leader removes the Raft member of any revoked name, because Raft checks no generation. No format changed.

**Cost.** A machine that was replaced by mistake needs `faircam stop` and `faircam join --replace` to return. Its spool and video stay on its disks until then. A join server of an earlier release revokes nothing.
A cloned machine has the original's certificate, so it is still refused only while the leader hears the original.

**Test.** `TestReplacedMachineCannotUseItsNamesAgain` fails without the revocation, and without the removal. The tester's three scripts print OK, one run each.

**Two regressions,** found by the control tester, a model. A revoked node could not tell its refusal from an outage of control, so a replaced machine that booted worked from its persisted view: it took
one-session cameras and sent alerts to webhooks. Before, `duplicate_node` had stopped it. A control node now tells a revoked peer the address that is registered for its name, and the node exits if that is another.
A node that is only revoked keeps spooling, since that can be a mistake. The status no longer names the returned machine. Second, a repeated `join --replace` revoked the first attempt's nodes, which kept running with their
old certificates. It now restarts them. `TestRepeatedReplacementRestartsItsUnregisteredNode` and the end of the first test fail without these fixes.

**The control node stayed.** The next operator tester, a model, found that a replaced machine's control node never exited, and advised `recover-quorum` in its log. The check ran only beside a running etcd member.
It now also runs while the member starts. The first test fails without that, and the tester's script prints OK. The cost is one connection a second to each peer during a control node's start.
