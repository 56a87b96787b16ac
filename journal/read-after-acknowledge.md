# Reading the tail without its owner

## Problem

An audit killed, paused and partitioned a camera's owner. For 1 to 3 s, and without a successor
indefinitely, listings and exports answered 200 without a segment whose event a client had received.
Record nodes learned a watermark only with the next write, and the gateway served that lower bound
as complete. The simulation checked that shown segments stay, not that acknowledged ones are shown.

## Options

| option | result |
| --- | --- |
| Wait for the seal, then 503 | Correct, but no seal comes with one capture node or without control. Kept as the last resort. |
| Show what two members hold | Rejected on paper. A rollover seals at the writer's watermark without a fence and renumbers the rest; a copy can land after a fence; and when the owner's machine holds one copy, only one is visible. |
| Announce the watermark after acknowledging | Rejected on paper. A kill right after the event races with the announcement, and without a seal the tail then stays uncertain. |
| Announce to two members, then acknowledge | Chosen. All but one member intersect any two. Every seal already includes every watermark, so the seal rule is unchanged. |

A watermark that only one member knows could be shown by one gateway and missed by the next, so the
reader writes it back first, as in an ABD register. Replicas keep that value apart from the writer's,
so a gateway cannot influence a seal.

## Cost

Two more small round trips a segment, in parallel and without disk access. `BenchmarkAcknowledgeSegment`
(500 kB, in-memory stores, `-cpu 1`, alternating, on an overloaded machine), in ms a segment:

| version | runs |
| --- | --- |
| before | 10.3, 5.2, 6.0, 8.3, 8.3 |
| after | 7.2, 7.2, 6.4, 7.7, 6.7 |

The noise exceeds any difference, so the effect on cameras per core is not established.

One listing each with real processes: 8 ms after `kill -9` of the only capture node, 0.54 s behind a
partition, and 1.0 s with the owner, a holder and control all dead. The last two are the timeouts
for the owner and for control. Timeline and playback start were not measured through the API on a
14-day index: the generated index has no decodable bodies and no epochs in control.

## What failed on the way

- A draining holder refused the publication, and the acknowledgement waited for the 250 ms hedge: a
  lag of 320 ms against a limit of 100 ms. A failed holder now sends it to all members at once.
- The published watermark covered the newest segment, so a takeover no longer copied it from a dead
  machine's partner. The copy now starts at the watermark in the stored headers.
- Seed 7,845 reported a loss that was the oracle's error: the run ended between a publication and its
  confirmation, and the oracle took the acknowledged prefix for the end of the log. It reads the
  writer's watermark again, as it did before the two were separate.

Without the publication the simulation reports a stale read at seed 1, and without the write-back at seed 2.

## A stale view beside a replaced owner

Whole-machine partitions of the busiest writer gave wrong answers in 7 of 8 seeds: a list without the
successor's first segment in five, and a 404 for that segment in two. They had separate causes.

**The list.** The reader took an owner's answer as proof that no later epoch exists. An owner on the
gateway's side of the partition has not seen the fence.

**The 404.** The first guess was the same cause, but the reader already asked control about an unknown
epoch. The deposed leader on the same machine answered. It confirmed its leadership with an etcd
transaction that had a comparison and no operation, and etcd's `IsTxnSerializable` is true for an empty
operation list, so the comparison ran on the local state. No read from control was linearizable,
including the one from which a restarted record node relearns fences. The transaction now contains a
range, which makes etcd confirm a read index with a quorum.

| option for the list | result |
| --- | --- |
| Ask control for every tail read | Rejected on paper: 12,000 reads a second on one leader, and none while it is down. |
| A lease for the owner | Rejected on paper: each takeover would wait for it to expire. |
| Ask the members for their tails | Rejected on paper: two index lookups on each member to obtain one bit. |
| Ask the members for the fence only, then control | Chosen while the owner answers. It cannot detect a planned seal, which has no fence. |
| 503 whenever neither the owner nor control answers | Rejected: in a small cluster one machine holds both. |
| Writers fence their own seals | Built and removed. The fence needs a timeout, because a rollover is how recording leaves a failed nodeset, so it proves nothing. It also failed `TestReadsSurviveTheLossOfControlAndOneRecordNode`, whose newest epoch is sealed. |
| Ask every record node for its newest epoch | Chosen as the last resort. It leaves the write path unchanged, and costs one message a record node only while control is unreachable and the first check fails. |

Three of the failing seeds (32, 35 and 36) then ran once each without a wrong answer. The simulation
checks both queries and passes 10,000 seeds. The cost of the extra round trip was not measured.

## A backoff that short reads never started

After control fails to answer for 1 s, reads ask the record nodes first. A failure counted only if the caller's context was still alive, and
`GET /cameras/{id}` waits 500 ms. With control and the owner down it therefore never had `acknowledged_until`, unless another read had
started the backoff. A gateway test showed it on a slow machine, where the backoff of its earlier reads had ended.

Counting a caller's deadline as a failure was rejected: a read with 1 ms left would send the next 5 s of reads to every record node.
The request to control now runs to its own timeout, whatever the caller does.

## An unsealed import during a control outage

Only the gap that such an import may fill is `unavailable`, and requests that do not overlap it work. That stays, because each other answer can be wrong:

| answer | wrong when |
| --- | --- |
| List the gap | Control committed the seal just before it failed, and another gateway has shown the segments. The importer cannot exclude that, since its reply may have been lost. |
| List the copies on the record nodes | The seal was not committed. Another import may then seal this one as empty, and the listed segments disappear. |

Not built: an importer that confirms a leader before it proposes the seal could tell readers that it has proposed none. That narrows the case from the whole import to
one commit, and costs each import a round trip.
