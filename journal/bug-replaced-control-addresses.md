# A node with an empty data directory knows only former control machines (open)

**Found by** the operator tester, a model: after every control machine was replaced, such a node did not start until its machine joined again.

**Cause.** The configuration has the control addresses from the join. Later ones are only in the view, in the data directory.

**No fix was run.** The leader could send its address to registered nodes that are down, but a trial restore of a backup must not reach the production nodes.
Rewriting the configuration needs write access to it for each node. No data is lost.
**Test:** `TestRegisteredNodeWithAnEmptyDataDirectoryFindsTheCurrentControlNodes`, expected to fail.
