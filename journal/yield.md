# A planned move without a fence

## Problem

A successor fenced its predecessor, and recorded only once control had stored the seal. If control failed in between, the camera had no writer although both nodes worked. The small chaos scenario met
that once, with a lag of 6.5 s: a rebalancing move preceded the loss of all control nodes by a fraction of a second. Two record nodes that fail between the first fence and the last have the same effect.

The protocol's simulation now injects each fault at 125 instants of a move. With a fence, the worst instant leaves the camera without an acknowledgement for the whole fault.

## Options

| option | verdict |
| --- | --- |
| Pause rebalancing around control's failures | It was tried before, and only moved the coincidence. |
| Record after the recovery's decision, before it is stored | Two recoveries can decide differently, by one unacknowledged segment on a member that only one of them reaches. Every later recovery would need the next epoch's start as a limit, which is unknown after restarts, and the segment in flight at the fence would still wait for control. |
| Fix the old epoch's last time in the commit of the move | The old writer does not know that time, so it must lie in the future, and the video up to it needs an import, which needs control. |
| **The predecessor yields** | Chosen. |

A writer that numbers no more segments, and has had all numbered ones acknowledged, leaves an epoch for which every recovery finds the same seal. A rollover already relied on that. So the successor asks
for it, once it has reached the members that a fence would need, and needs neither control nor those afterwards. Both nodes commit the seal in the background.

- The request is a lease of 250 ms, so a writer whose successor dies continues.
- The answer stays available for 5 s after the seal is stored, because control can fail before the successor's view has it.
- The seal of an open import is not unique. It is stored before the request, while the old writer still records.
- For a camera that allows one session, the old owner stops without being asked. The leader therefore opens the next epoch in the commit of that move.
- A reader takes the yielded watermark as exact, so the end of the log stays readable during the outage.

An unplanned move still fences. Its predecessor has failed, so an outage of control costs what it would have cost a moment earlier, before the move.

## Results

With either fault at any of the 125 instants, the camera is acknowledged within 1 s. 3,000 seeds with yields under all other faults kept every invariant, and a writer that yields with segments in
flight loses acknowledged video within 200 seeds.

## The join after it

The audit once saw a lag of 5.2 s when two record nodes were killed for 4.5 s, shortly after a restart of the whole cluster. Nine more runs passed, so the cause is inferred: rebalancing was under way, and
the kill met a move. Besides the fence, a move had a second such window. The successor read the log's last segments to prove its join, and both copies of those can be on the two nodes.

The predecessor already reported the keyframe that followed each segment, but that counted only together with the stored frames. It now counts alone, if the successor's own video shows that it does not repeat.
A takeover at a keyframe therefore reads nothing, which also saves 1 to 1.5 MB for each move. With reads that take 10 s, the simulation's move keeps a lag under 3 s. A log that ends inside a long GOP is still read.
