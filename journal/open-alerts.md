# Listing the open alerts

Replaced: see [event-group.md](event-group.md) and [event-labels.md](event-labels.md).

## Problem

`state=open` filtered each page after reading its alerts and their updates. With 100 open alerts among 420,000, a list read
420 pages and took 15 s. An alert and its updates are on different pairs of record nodes, so no node knows an alert's state.

## Options

Only the chosen option was built. The others were rejected by reasoning.

| option | outcome |
| --- | --- |
| A time before which everything is resolved | One forgotten alert pins it, and a late alert falls behind it. |
| The open set in each gateway's memory | Every start scans, and a site that resolves nothing holds 4 million alerts. |
| Write an update to the nodes that hold its alert | The update fails or loses a copy while one of them is down, and repair moves the two independently. |
| **A superset on each node, checked against the updates and pruned by gateways** | Chosen. A lost removal, a restored disk or an older node only makes the superset larger. |

Two indexes, because sites that acknowledge and never resolve would otherwise still scan. Each is ordered by time and by camera.

## Measurements

`go test ./internal/gateway -run '^$' -bench AlertHistory -v`: 14 days of 600 cameras on 8 record nodes in one process, which gives
each node the reference layout's 105,000 alerts. Idle 32-vCPU AMD EPYC VM, virtual disk, page cache evicted, commits alternated.
Every list is compared with the expected IDs. The 80-node size was not run.

| list | before (8604c44) | after (68df853) |
| --- | --- | --- |
| 100 open; one list a run before, median of 20 after | 15,233, 16,409, 14,870 ms | 61, 60, 59 ms; worst 71 |
| 100 acknowledged | not run | 106, 113, 107 ms; worst 124 |
| 200 unresolved | not run | 106, 108, 107 ms; worst 122 |
| The first list, when no update has pruned the indexes | 15.9, 17.0, 16.0 s | 59.9, 65.9, 59.0 s |

The last row happens once after an upgrade: it removes every entry and copies every update. The other rows follow it directly,
without waiting for Pebble to compact its tombstones.

Costs, on one store with 105,000 alerts that are all open, on 4 cores, alternated (a throwaway test):

| measure | before | after |
| --- | --- | --- |
| Write of one alert, in batches of 100 | 55, 60, 60 µs | 76, 77, 71 µs |
| Database | 53, 54, 53 MB | 68 MB |
| Open with a cold cache; after: the one that builds the indexes | 0.07, 0.63, 0.08 s | 1.5, 1.6, 1.1 s |
| Page of 1,000 on the new code, without and with the index | 12.7, 13.9, 13.7 ms | 14.4, 15.0, 13.8 ms |

## What the index alone would have got wrong

These were found by reading the code, and were not measured separately.

- A page's updates were read as one range from its first alert to its last. For a sparse page that is again 14 days, so the query
  now names 10 s around each alert.
- A superseded alert is hidden when its replacement is in the same list. Resolving the replacement would have made the duplicate
  appear as open. The replacement is now looked up by ID.
- A list can see an update that has only one copy so far. Pruning because of it, followed by the loss of that copy, would omit an
  open alert for good. Counting two copies is not enough either, since Pebble shows a write before its fsync. Such a removal
  therefore carries the update, and the node stores both in one batch.
- The previous release would write alerts without index entries. The format version makes it refuse the database.
