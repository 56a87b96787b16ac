// Package fairqueue is the scheduler of every shared stage: weighted deficit round robin (DRR) over
// bounded per-camera queues. [Scheduler] is the single-threaded core, with no I/O and an injected
// clock. [Queue] adds locking and blocking.
//
// # Fairness bound
//
// Let Q be the quantum and L the largest item cost. Over any interval in which flows i and j both
// have dispatchable items, the costs S they are served satisfy
//
//	|S_i/weight_i - S_j/weight_j| <= 3Q + 2L
//
// whatever the other flows do, and no flow is served more than its quantum a round, however it times
// its arrivals. Each operation is amortized O(1) while Q is at least the typical item cost.
//
// # Departures from DRR and RFC 8290
//
//   - Flows are keyed exactly, never hashed, so two cameras never share a queue.
//   - A flow in the new list is in the old list too, and leaves that only after a round without
//     service. Its unused deficit lasts for the round and admits it to the new list again. Weights
//     therefore also hold for one-item mailboxes and for flows with an in-flight limit.
//   - The cost is an estimate that Done corrects, as in Kubernetes API Priority and Fairness.
//   - Expedite serves one item ahead of all shares. It is charged, but outside the bound.
package fairqueue
