# Fences, seals and restarted record nodes

## Problem

A successor must find the end of a dead or paused owner's log without waiting for one slow or dead
record node, and the dead capture machine may be that node. A record node may also come back with an
old or empty disk, and cannot tell that it has.

## Fences: in the commit log, or in memory

The initial design wrote each fence to the record node's commit log behind the queued writes. Working
through the restart case showed that this buys nothing: a node that cannot trust its disk must relearn
its fences at every start anyway. It also costs an fsync on every member, so a dead machine plus one
disk with 2 s fsyncs would hold up every takeover for 2 to 4 s, and a hung disk forever.

Chosen: fences in memory. A write that is still waiting for its fsync is answered "fenced" when it
completes, so the fence need not wait for it. The durable variant was not built.

Relearning from the other members, for when control is down, had a race on paper: a takeover fences R,
R restarts and hears "not fenced" from members that the takeover has not reached yet, and the takeover
then counts R's old answer. A second round fixes it: tails count only from members that were all
fenced when the round began. It costs one round trip and no disk access.

## When may a restarted node say "absent"?

| option | result |
| --- | --- |
| Copy the others' inventories first | Not enough. A segment confirmed by the old incarnation can still be in flight to its second node, so nobody lists it yet, and the writer later counts both copies. |
| The same, but stay "unknown" for one more window of sequences | Safe, but an offline camera never leaves the window, and it needs every other member. |
| Let the writer tell each new incarnation its watermark | Chosen. The writer is the only party that knows which old copies it still counts, and it drops those above the watermark when it sees the restart. One message a camera, no index scan. |

## Cold start with one machine missing

Every surviving node has restarted and no writer is left to reconcile it, so all answer "unknown".
Waiting for the missing machine stops recording indefinitely. Sealing anyway loses an acknowledged
segment if a survivor's disk really was rolled back. The provisional seal does neither: it fixes a
time limit now and the last sequence later. Its cost is that the downtime shows as `unavailable`
until the machine returns or is removed.

## Reading the open tail

Considered: treat a segment as visible as soon as two members list it, which needs no call to the
owner. Rejected on paper: one takeover can make the second copy while another, which never saw the
first, commits a shorter seal. The reader asks the owner instead.

## What the simulation found

The first 3,000 seeds passed at once, which said more about the simulation than about the code.
Removing mechanisms one at a time showed where it was blind:

| removed | first seed that fails |
| --- | --- |
| fsync, fence, second copy | within the first 4 |
| copying the tail | 1 |
| the "unknown" answer | within the first 12 |
| the provisional seal | 12 |
| relearning fences | none of 200; 94 after adding a fault that restarts record nodes behind a paused owner |
| discarding copies of an old incarnation | 130 |
| the fence check after the fsync | 428 |
| the second witness when relearning from members | none of 3,000; 706 after adding a fault that leaves the old owner exactly two nodes |
| the incarnation check in the second round | none of 6,000; it needs two restarts within one round trip and rests on the argument above |

Seed numbers shift whenever the faults change. Longer runs then found real defects:

| seed | defect | fix |
| --- | --- | --- |
| 6,353 | When no answering node held the watermark's segment, the reader estimated its end from the next one. Across a camera stall, a listing then reported `data_lost` for time without video. | Readers use only watermarks whose end is known. |
| 977 | The same estimate could enter a provisional seal and survive into the final one. | Estimate only when every member has answered. |
| 13,242 | **An acknowledged segment was lost.** A provisional seal's limit was the restart time of the uncertain node. A writer that has not yet seen the restart acknowledges later segments too, and the final seal cut them off. | The limit also covers every listed segment. |
| 13,242 | The trace showed two restarted nodes triggering each other's announcements once per round trip. | Only the rate-limited announcement starts a proof. |

After these fixes 60,000 seeds passed.

Scripted tests found two more: a takeover on two record machines never noticed a replacement node,
and an import dropped a frame that its session timed 7 ms before the gap. One came from review, not
from a test: when control trimmed record nodes' views to their own epochs, a restarted node could no
longer see a successor epoch on other nodes. The simulation models control, so it could not notice.

## How long to wait for a live owner

Fencing early loses nothing, because the old owner imports what it holds, but it shows a gap until
then. Waiting delays the successor's own frames. One timeout of 2 s was wrong in both directions:

- An owner cut off from storage still answered, so the successor waited the full 2 s. A critical
  camera's lag reached 4.7 s. The owner now reports how long its writes have been stuck, and 1 s ends
  the wait.
- On overloaded machines, owners that were 10 s behind but advancing were fenced. An owner that has
  advanced during the handover now gets 5 s for each further advance.

## Imports at the edges of a gap

Two sessions time the same frame a few milliseconds apart. Trimming by time alone dropped or repeated
a frame. Matching the neighbor's frame by content fixed that, but a run on separate machines still
showed false gaps of 5 us to 6 ms: an import that is only adjacent to its neighbor shares no frame with
it. Edges within half a frame interval now count as the same instant.

## Speed

`BenchmarkTakeOver`, 300 cameras, the dead machine holding a copy of every tail (150 MB to copy),
in-memory stores and control, 4 cores of a busy machine: 0.54 s to the last first acknowledgement.

Real processes at cost scale 0.1: `failover.yaml` with 40 cameras passed, with gaps of 2.7 s for a
killed capture node, 4.9 s with the control leader, and none for a drain or rolling restart. 50 faults
of `chaos.yaml` with 30 cameras (seed 102) gave no recording violation; that run failed on two late
alerts while the control leader's machine was partitioned.

## `acknowledged_until` after a provisional seal

Until its first acknowledgement, a successor reported the seal's `ExtendableUntil` as saved (the audit's I1). Reporting the seal's end instead would also change what
standbys and the gap index read, which need the time up to which the log is closed. So the status marks that value, and the API treats it as unknown: null in a list,
and the record nodes' answer for one camera. Only the audit checks this.
