# A healthy gateway answered 503 at the end of a control outage

**Found by** `TestRecoveryFaults`, in one full CI run on an idle host. Two reads of a camera through one gateway got "cut off from the control leader", 0.2 and 0.35 s after `recover-quorum` had elected a leader.

**Cause,** by reading and from the logs' times. A peer had found the new leader first. The gateway could not reach it yet, and took the peer's newer state for a partition. The periodic check allows for that order, and the check of each read did not.

**Fix.** If peers have confirmed an outage in the last 2 s, a read that would be refused waits for the rest of that time for the leader, and is then checked again. That covers lists and the read of one camera. Other reads are unchanged.

**Cost.** A gateway that is cut off just as an outage ends answers its 503 up to 2 s later. One that served no such read in the outage's last 2 s can still answer 503, with `Retry-After`.

**Test.** Only `TestRecoveryFaults` shows it, and rarely. No deterministic test was written.
