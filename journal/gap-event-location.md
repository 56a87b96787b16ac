# Finding a camera's gap events

Replaced: see [event-group.md](event-group.md) and [event-labels.md](event-labels.md).

## Problem

An event is on any two record nodes, so the cause of a gap took one call to every node. When 800 cameras of `metro-local`
vanished, those calls to 80 nodes took 40% of a gateway's CPU, and requests exceeded the checker's 4 s timeout.

## Options

| option | result |
| --- | --- |
| Write gap events to the camera's nodeset | Rejected on paper. A camera that never connected has none, and `storage_unavailable` is published when it is unreachable. Write-back, relocation and all existing data use other nodes. |
| Hash the camera to record nodes | Rejected on paper. Each capture node would connect to every record node, and each change of membership would move events. |
| Concurrent queries share one round to all nodes | Built as `c51f96e` and removed. It bounds the total rate, but a single query still asks every node. |
| Record nodes announce what they hold | Chosen. No stored format and no writer changes, so restored, relocated and old events are covered. |
| The same, and a write waits for the gateways to confirm | Rejected on paper. It is exact, but a paused gateway would block every publisher until its lease ended. |

A node streams, for each camera, the times of its first and last gap event. Without the times, a camera's holders would
grow toward the whole cluster, because publishers change their pair every 10 minutes. A node is left out of a query only
if its last announcement is under 1 s old, so a stopped, cut-off, restoring or older node is asked as before.

## What it gives up

A query can miss an event whose two announcements are both in flight. They leave before the write is confirmed, so that
takes a gateway that lost both holders within the last second. A gap's events are published in the background, and an
owner's failure already delays them by as much.

The streams cost two messages a second for each record node and gateway. With four record nodes or fewer there are none.

## Results

`BenchmarkHistory` has 80 record nodes, and writes each event to a random pair of all of them, which is worse than a capture
node's subset. One camera-day took 22.6 ms at the median and 61 ms at p99 when all nodes were asked, and 6.5 and 22 ms with
the announcements (one run of 200 queries each, on 4 busy cores).

One run on eight record nodes froze and disconnected cameras while a record node was killed, paused, partitioned, hung or
emptied, and while a gateway was paused or cut off from half the record nodes. The checker found no wrong cause.
