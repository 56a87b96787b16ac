# recover-quorum undid a decommission

**Found by** the operator tester, a model, and repeated on real processes: a detect node was decommissioned while one control machine was down. The other two were
lost with their gateways, and after `recover-quorum` on the first, the detect node was `node_down`.

**Cause.** Views return the changes that a survivor lacks, but only a gateway's view had removed nodes.

**Fix.** A capture node's view also has every node that is removed or decommissioning. The first version omitted record and control nodes, and
decommissions in progress. **Cost:** one entry for each, for 30 days.
**Tests:** `TestCaptureViewReturnsALostDecommission`, `TestCaptureViewReturnsTheLostDecommissionOfAnyRole`.

**Drains.** The operator's drain or undrain of a capture node was only in the views of that node and of those that shared a camera with it, as the control developer, a model, found by reading. It was
lost if that node stayed down for an hour after the recovery. A capture view now has each capture node whose state an admin has set. **Cost:** after a rolling upgrade that is every
capture node. **Test:** `TestCaptureViewReturnsTheLostDrainOrUndrainOfAnotherCaptureNode`.

On real processes, the decommissions of a record and a control node and an undrain all survived a recovery on a stale survivor. That undrain survived without this fix too.
