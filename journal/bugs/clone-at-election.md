# A clone took a node's name at an election

**Found by** a fixer, a model, by reading. On real processes, a refused clone of a record machine had the name after the first failure of the control leader, so that the cluster used its outdated disks.

**Cause.** Only the leader's memory says which process has a name. A new leader gave it to the first that it heard, and a refused process retries more often than an accepted one.

**Fix.** For its first 2 s a leader reserves the name of a node that is up for the address in the control state. Once that process has registered, the clone is refused as before. The original then kept its name
through six elections. Waiting until the node is suspected would take 8 s at a cold start, and the clock would be chosen without the record nodes whose addresses have changed.

**Cost.** A node whose address changes at an election registers up to 2 s later. A clone still gets the name of an original that does not reach the leader in that time, as it does that of any node that is down.

**Tests.** `TestCloneThatReachesANewLeaderFirstDoesNotGetTheName` and `TestNodeWithANewAddressRegistersWithANewLeaderBeforeItIsSuspected`.
