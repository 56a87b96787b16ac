# One group stores all events

## Problem

An event was on any two record nodes, so a complete read needed every machine but one. With two of eight down, alert
lists, the audit log, acknowledgements and every camera's timeline returned 503. Among 148 machines two are down in an
ordinary week. Keeping pairs also took a second repair system: a partner index, relocation, hedged writes with
penalties, and announcements of who has which camera's gaps.

## Options

| option | outcome |
| --- | --- |
| Pairs, and a read that tolerates more failures | Impossible: two failures can be exactly one event's pair. |
| A group of three | A majority of three survives one failure. |
| A group of five; a new member counts for nothing until it has copied three old ones; one change at a time | Safe in a model of 100,000 seeds. It has no step for growing from two members to five, or for leaving pairs: all five members would be new, and nothing could be stored during the copy. |
| **A group of five with joint quorums during a change** | Chosen. Pairs are just the quorum of version zero (write two, read all but one), so migration, growth, replacement and spreading over racks are one transition. |

Members also copy each other's writes continuously. That restores a disk that was rolled back, which a member cannot
detect, and it lets each member index alerts by state.

## Wrong guesses

**"During a change, reading the previous members is enough."** They do have every event that is stored under that
version. But a reader can still hold that version after the change has ended, and no previous member has to learn of the
end. I landed this, and only then ran it in a model. Seeds of 20,000 in which a complete read omitted a stored event,
with nine nodes, arbitrary changes and views up to two versions old:

| variant | seeds |
| --- | --- |
| **reads and writes need both quorums; three to five members** | **0** |
| reads need only the previous quorum | 12,850 |
| writes need only the new quorum | 1,106 |
| members accept older versions | 19,803 |
| the change ends before a write quorum has copied | 19,961 |
| four members are read from two, which meets every write but not every other read | 2 |
| groups of two included | 206 |

The in-process fault tests had passed, because all their stores see a new version at once.
`TestReaderWithAnOldViewIsRejectedOrGetsEveryStoredEvent` now runs the real planner and quorum rules with old views.

The last row needed one more rule. Two members are read from either, so that one can be down. If a third machine joined while
one member and a gateway were cut off from all the rest, that gateway's lists lacked the new events without an error. A change
from two members now ends only when both have adopted it, or the missing one has failed or is decommissioned. Until then
events wait in their publishers, as they do in a group of two with one member down. Requiring a control connection for a read
from one member was rejected: a two-machine site would lose its alert lists with its control machine.

**"State labels are always exact."** A rolling upgrade of a running cluster listed no resolved alerts while record nodes
were mixed: an alert and its update were on different pairs. Until the group exists, a query now includes the earlier
states, and the gateway filters.

**"A larger memtable is free."** Pebble counts memtables against its block cache. With 16 MiB memtables and a 32 MiB
cache, a quarter of all CPU time was block reads.

## Cost

`go test ./internal/eventlog/store -run '^$' -bench 'Load|Replacement' -benchtime 1x`, on a 32-vCPU AMD EPYC VM at a load
average of 19 to 40, so the figures are rough. One run each; the first row had 32 threads and the others 8.

| step | a member's CPU for an alert, µs | alerts copied each second |
| --- | --- | --- |
| members send each other every record | 202 | 5,700 |
| they compare digests first, with 16 MiB memtables | 126 | 6,000 |
| 64 MiB cache, 8 MiB memtables, filters in the last level | 94 | 13,300 |

A member stores about 640 bytes for an alert. The load benchmark stores 300 alerts a second with 30 KiB snapshots and a
storm of 12,000 gap events, and stops two members halfway. All eight stores and all publishers together took 3.4 cores
with 148 publishers and 4.7 with 640. An alert was stored in 2 and 4 ms at the median, and at worst in 357 and 1,080 ms.
Delivery does not wait for that.

## Snapshots

At that rate snapshots are 9 MB/s, which five 2-core machines should not each write. They go to two random record nodes,
which the alert names. They are not repaired after a machine is lost, since the video has the same frame.

## A full disk

Pebble flushes its log when it opens and repeats a failed flush for ever, which kept a record node from starting or
stopping. The store now opens in the background, reports the error, and continues when there is space.

## Members in the status

The status marked all five members as soon as the group was formed. For about 2 s more, reads also need the previous quorum, which survives only one failure.
A test that kills two marked members failed in 5 of 8 runs for that reason. A member is now marked once its change has ended, and that test passed 20 of 20 runs.
