# Two decommissions paused for a minute, and a drain waited without a reason

The storage developer, a model, found both by reading the code.

**Decommissions.** If both holders of a segment leave, the node that gets the first copy is the source of the second. Nothing told it, so it waited for its idle round of 60 s. A copy for an epoch with a
decommissioning member now starts a round on its destination, at most every 4 s. Test: `TestReceiverOfAnEvacuatedCopyMakesTheSecondAtOnce`.

**Drain.** With fewer than two other record machines the writes cannot move, and `drain` showed only the cameras that were left. It now names the cause and what to do. It still waits, because another machine may
be starting. Test: `TestDrainSaysThatTooFewRecordMachinesRemain`.
