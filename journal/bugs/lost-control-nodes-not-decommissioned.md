# Two lost control machines could not be decommissioned after `recover-quorum`

- **Found by** the control fixer, a model, while following docs/operate.md on real processes.
- **Symptom.** Each `decommission` failed with "the control nodes have no quorum", although the survivor led alone.
- **Cause.** The check counted the other lost node as a voter. The recovery had removed it from Raft.
- **Fix.** A control node that is down and no member does not count. It costs nothing.
- **Test.** `TestBothLostControlNodesCanBeDecommissionedAfterARecovery`.
