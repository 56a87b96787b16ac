# A decommission waited without a reason

**Found by** the operator tester, a model: while a node of 62b128f was registered, an upgraded record node stayed "not confirmed by" itself.

**Cause.** Only the event group gives its events two copies elsewhere, and that forms once every node is upgraded or removed. The wait is needed, and ends then.

**Fix.** The status has `node_outdated` for each such node, and `faircam decommission` prints it. **Test:** `TestStatusNamesTheOutdatedNodeThatBlocksADecommission`.
