# An idle full node kept older video while the others evicted newer

ID: J25, from this journal.

**Symptom.** In an overcommitted cluster with few cameras, a full node in no current nodeset kept its video while the members evicted later video.

**Cause.** Only a write evicts, and placement saw no difference between full nodes.

**Fix.** While every writable node is full, the two nodes with the oldest video count as having space if one of them is idle. The existing renewal then puts them into a nodeset, where the writer's order
applies. The displaced nodes have newer video, so only an eviction causes the next renewal.

**Not done.** Letting idle nodes delete by a time from control, which would delete video whose space no write needs yet.

**Cost.** In that state, about one epoch for each camera and evicted volume.

**Test.** `TestEvictionOrderIncludesNodesOutsideTheNodesets`. It moved from the replication simulation, which has no leader, to the controller.
