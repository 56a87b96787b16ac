# A hung disk on the control leader disabled the control plane

- **Found by** the history tester, a model, with `fsfreeze` on the leader's file system.
- **Symptom.** The other two elected a leader in 1.5 s, but no node used it. Every change got 503, and no camera failed over until the disk returned.
- **Cause.** etcd updates its leader in the loop that writes its log. The hung node therefore kept answering heartbeats, and only a failed heartbeat changes a node's route.
- **Fix.** A leader announces its term to the other control nodes outside Raft. One that leads in an earlier term steps down.
- **Rejected.** A lease from periodic reads would also stop a sole leader, or one with a slow fsync and no successor, and it costs idle wakeups.
- **Cost.** One call to each control node for each term. With the tester's script, the first change took 2.9 s and no camera had a gap.
- **The status stayed healthy**, as the control fixer, a model, noticed: the hung node still sends heartbeats. The leader already asks each control node for its applied index every 10 s,
  and now reports `control_stalled` for a voter that was behind at one query and has not advanced at the next. That needs no disk probe and no new field. It takes 10 to 20 s from the
  first write after the hang, and a sole control node cannot report itself.
- **Test.** `TestLeaderWhoseDiskHangsLearnsOfItsSuccessor`. A first version replaced the log's descriptor with a full pipe, and etcd exited, because it seeks before it writes.
