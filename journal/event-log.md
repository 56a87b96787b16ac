# Storing and delivering alerts

## Problem

The initial design replicated alerts like segments, in the camera's ordered log. Three requirements argue against that.
An alert must not wait for a fence, and a standby raises alerts before it has an epoch. A cluster-wide query would have to
merge 6,000 logs. And alerts must outlive video whose retention may be minutes.

## Options

Only the chosen options were built. The others were rejected by reasoning.

| option | outcome |
| --- | --- |
| The camera's ordered log | Rejected, as above. |
| etcd | Alerts must continue with control down. |
| Deliver from record nodes after two fsyncs | Simplest cursor, but a slow disk adds the hedge delay of 250 ms to a budget that has 200 ms left after sampling. |
| **Stream from the publisher, store in parallel as a grow-only set** | Chosen. It opens a window in which a consumer has an alert that no disk has. Gateways close it by storing what the publisher has not confirmed. |

| cursor | size at 108 sources | outcome |
| --- | --- | --- |
| Capture time | 1 number | Skips late alerts. |
| One publication time minus a margin | 1 number | Skips the events of a source from which the gateway is partitioned for longer than the margin, and repeats the margin at every resume. |
| A sequence number and incarnation per source | over 1 kB by arithmetic, on every event | Exact but large. |
| **Publication time per source, with one shared value and exceptions** | 31 characters idle, 42 with one busy source, 372 with all busy (`TestCursorLengthWith108Sources`) | Chosen. Clock error only makes it longer. |

## Delivery

`go test ./internal/eventlog -run '^$' -bench Feed -benchtime 3000x -count 3`: from `Publish` until the last of 200
in-process consumers has the alert, on a shared 32-vCPU AMD EPYC VM.

| case | p50 ms | p99 ms | max ms |
| --- | --- | --- | --- |
| steady | 0.85, 0.87, 0.85 | 5.1, 4.9, 4.5 | 13, 15, 9 |
| 200 more consumers that never read | 1.04, 1.12, 0.97 | 4.9, 4.2, 4.6 | 29, 19, 19 |
| every fsync takes 2 s | 0.66, 0.69, 0.61 | 2.9, 1.9, 1.5 | 7, 7, 5 |

Slow disks make delivery faster here, presumably because blocked writers use no CPU.

## Fourteen days

`go test ./internal/eventlog -run '^$' -bench History -benchtime 200x` writes 5.04 million events (50 alerts and 10 gap
events per camera and day for 6,000 cameras, no snapshots) through the real write path to 80 stores in one process, and
restarts them. It evicts the page cache before every operation; each store keeps its 8 MB block cache. One run, on a
virtual SSD, at a load average near 50.

| operation | p50 ms | p99 ms |
| --- | --- | --- |
| cluster-wide page of 100 alerts | 12 | 54 |
| cluster-wide page of 1,000 | 83 | 145 |
| one camera's gap events for a day | 10 | 25 |
| alert by ID | 9 | 24 |
| one node's 5-minute expiry pass | 17 | 85 |

A node holds 61 MB, and the slowest opened in 0.93 s. Every query contacts all 80 nodes. Placing events by camera would
cut that for per-camera queries, but the placement would have to be kept for longer than the camera's epochs are.

## Mistakes found

- Combining acknowledgements from different hedged attempts looked harmless. It leaves the first node naming a partner
  that never got the event, so wiping the real partner would go unrepaired. An attempt now counts only as a pair.
- With one of two record machines down, all four writers blocked on their first batches. Later alerts reached no disk,
  while queries, which tolerate one machine, reported a complete history. Waiting events now get one provisional write.
- Intrusion state was first fsynced like alerts: one fsync a second per open intrusion, on disks shared with video. Its
  loss only repeats an alert, and it is on two machines, so it is no longer synced.
- A gateway whose machine was partitioned kept sending keepalives, so its consumers stayed; a chaos run had alerts 3.1 and
  4.1 s late. Gateways now relay for each other, and one that no path reaches ends its streams. Refusing new streams
  instead was rejected: if every gateway judged itself isolated, nobody would get any alert. Afterwards, with the control
  leader's whole machine cut in each direction, killed and paused, the worst of 509 intrusions took 344 ms (another
  scenario, not that chaos seed). A capture node cut from all gateways delivered through the record nodes in at most 558 ms.
- After a cold restart, queries failed for over 27 s. A restore writes new partner index entries, which the other restoring
  node then read, and so on. An inventory now has a fixed end. A two-node restart test did not reproduce it, so
  `TestInventoryEndsWhileWritesContinue` checks the bound directly.
- A store with history counted as complete after the first failed call to any peer, so that one dead node would not block a
  restarted cluster. Under CPU starvation a live peer's page of 900 events exceeded the 5 s read timeout, and a store with an
  old disk then listed 713 of 905 alerts with no error. It now waits until the peer is declared down or has been silent for
  15 s, a page has at most 128 events, and a retry resumes at the last page. Waiting only for the declaration was rejected:
  a peer with a hung event disk keeps heartbeating. An old disk whose partner is also down is a double fault, and still
  goes unnoticed.
- Pebble panics or calls `Fatalf` on a log error and on a bad checksum. Either would have taken video recording down with
  the event store.

## Live events in a partial partition

A chaos run reported a frame age of 4.3 to 5.7 s for five cameras, the length of a partition between
their capture node and both observed gateways. One of them raised an alert in 309 ms during it, so
analysis was running: alerts had a relay, and `segment` and `analysis` events had none. A console on
such a gateway missed them too, so the product changed and the checker did not.

The polling relay of alerts does not fit, because a gateway without a subscriber does not receive
these events. The peer forwards the publisher's stream instead. One path delivers at a time, since the
events have no position by which to remove duplicates.

With the same seed and partition, the maximum frame age during it fell from 5,697 ms to 777 ms (one run each).
