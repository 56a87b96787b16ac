# One scheduler for every shared stage

## Problem

Seven stages share a resource between cameras: session setup, encoder slots, replication links,
disks, detection dispatch, detection batching and event delivery. Their items differ by five orders
of magnitude in cost, some flows hold one item and some hold many, and some jobs can hang.

## What each source contributes

The CAKE row was checked against excerpts of `sch_cake.c`, and the RFC 8290 row against the RFC's
abstract. The rest is from memory of the publications, so the property test is the evidence, not
the citation.

| source | taken | left out |
| --- | --- | --- |
| DRR (Shreedhar and Varghese) | The quantum per round, and O(1) cost while the quantum covers an item | Peeking at the head's cost: true cost is known only at completion, so the deficit may go negative |
| RFC 8290 | New and old lists, so that a sparse flow passes backlogged ones | Hashing into shared queues; CoDel, because recording must not drop and analysis holds one frame |
| CAKE | An emptied sparse flow stays in the bulk rotation (`SPARSE_WAIT`) | Host fairness and tins; priorities are weights here |
| Kubernetes API Priority and Fairness | Charge an estimate, correct it at completion, cap in-flight work | Virtual finish times, which need a scan or a heap; shuffle sharding |

## Options

1. **RFC 8290 as written.** Rejected on paper. A one-frame mailbox, or a flow with an in-flight limit
   of 1, is ineligible after every dispatch. It leaves the old list and returns as new with a fresh
   quantum, so every such flow gets two items a round whatever its weight.
2. **Two links per flow (chosen).** A flow stays in the old list until it has gone a whole round
   without service, and its unused deficit admits it to the new list during the round. Mailboxes of
   weight 1, 2 and 4 are served within 8 items of 1,000, 2,000 and 4,000. The cost is a looser bound,
   3Q + 2L, because a flow may use its quantum anywhere in the round.
3. **Start-time fair queuing on a heap.** A tighter bound at O(log n). Not built: no stage needs a
   bound below one segment or one frame.

## Cost

`go test -bench . ./internal/fairqueue`: one pop, one completion and one push, on a busy machine.

| flows | 10 | 100 | 1,000 | 6,000 | 24,000 |
| --- | --- | --- | --- | --- | --- |
| ns, no allocation | 155 | 132 | 165 | 205 | 319 |

The number of steps is constant; the rise is probably cache misses on the key lookup and the flow.
Handles instead of string keys would remove the lookup, but at 30,000 frames a second the whole
scheduler is 1% of one core across the cluster, so the simpler API stays.
