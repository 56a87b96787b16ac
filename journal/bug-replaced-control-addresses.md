# A node with an empty data directory knows only former control machines

**Found by** the operator tester, a model: after every control machine was replaced, such a node did not start until its machine joined again.

**Cause.** The configuration has the control addresses from the join. Later ones are only in the view, in the data directory.

**Fix.** Every 2 s the leader sends its address to the registered nodes that are down and not declared dead, as it already did for control nodes. A node uses it only
if it is the named recipient, has no view, and its heartbeat has failed. A state with `MayBeTrialRestore` sends nothing, because it has the production nodes' addresses.
A file beside the configuration was rejected: the systemd unit makes `/etc` read-only.

**Cost.** One connection attempt per node that is down, every 2 s. Both the leader and the node need this release, and the node its registered address.
**Tests:** `TestRegisteredNodeWithAnEmptyDataDirectoryFindsTheCurrentControlNodes`, `TestTrialRestoreAnnouncesItsLeaderToNoNode`.
