# A node with an empty data directory knows only former control machines

**Found by** the operator tester, a model: after every control machine was replaced, such a node did not start until its machine joined again.

**Cause.** The configuration has the control addresses from the join. Later ones are only in the view, in the data directory.

**Fix.** Every 2 s the leader sends its address to the registered nodes that are down and not declared dead, as it already did for control nodes. A node uses it only
if it is the named recipient, has no view, and its heartbeat has failed. A state with `MayBeTrialRestore` sends nothing, because it has the production nodes' addresses.
A file beside the configuration was rejected: the systemd unit makes `/etc` read-only.

**Cost.** One connection attempt per node that is down, every 2 s. Both the leader and the node need this release, and the node its registered address.
**Tests:** `TestRegisteredNodeWithAnEmptyDataDirectoryFindsTheCurrentControlNodes`, `TestTrialRestoreAnnouncesItsLeaderToNoNode`.

## A trial restore announced itself to production

**Found by** the control developer, a model, by reading. A trial restore that merges a copy of a production record node clears `MayBeTrialRestore`. It then announced
its leader to every node of the backup, and one with an empty data directory would have followed it.

**Fix.** A restored state marks each node that it takes from a backup or a view with `IsAbsentSinceRestore`, until that node registers, and sends it no announcement.
Comparing certificate generations was rejected: nodes keep their certificates in a restore at a former address, and would never get an announcement again.

**Cost.** An optional field of a node. A node that has lost its data directory before it first reached the restored cluster needs `faircam join`, as the procedure says.
Such a trial still contacts the backup's control nodes, since its inputs are those of a real restore, so it still belongs on a separate network.
**Test:** `TestRestoreAnnouncesItsLeaderOnlyToNodesThatHaveRegisteredSince`.
