# Two cut cells broke the hub's metrics

**Symptom.** With the same problem in two cells, gathering the metrics of a hub's gateway failed with "was collected before with the same name and label values".

**Cause.** `faircam_cluster_problem` has the labels `kind`, `node` and `notice`, and a cell's problem has no node. Every test had cut one cell.

**Fix.** At a hub, `node` is `CELL` or `CELL/NODE`. A new label would have needed a change of every rule that aggregates by `kind` and `node`, and those now tell cells apart unchanged.
