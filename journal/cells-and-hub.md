# Cells and a hub

## Problem

One cluster spanned a metro. In a lab of a centre and two routed stations with 8 cameras each, one station's link was cut for 180 s, and one of its machines
was down for 60 s of that (one run each, on a busy host):

| topology | camera-seconds lost, of 1,440 | alerts at the station within 3 s | link, normally |
| --- | --- | --- | --- |
| One cluster | 964 | 36 of 99 | 2.1 times the station's bitrate up, 1.6 down |
| One cluster, cameras firewalled to their station | 192, and 471 of 480 after the heal | 89 of 101 | the same order |
| A cluster of two machines; the one with control dies | 195 | 85 of 98 | 0 |
| A cluster of three machines | 6 | 95 of 95 | 0 |

Opening an epoch, sealing it and moving a camera are control transactions. A station that fails over by itself therefore needs its own consensus, and "locations"
inside one cluster would be separate clusters in one process, at an estimated 5,000 to 7,000 lines in the most delicate packages. So each station is a cluster, and a hub joins them.

## Invariants

| # | invariant | how it holds |
| --- | --- | --- |
| 1 | A cell never waits for the hub. | It only answers requests, on a listener of its own. |
| 2 | No node, certificate, key, quorum or epoch spans two clusters. A cell has one hub, and a hub is no cell. | One stored key hash; `checkNewCell`. |
| 3 | The IDs of a cell's cameras start with `NAME.`, and no others do. | `checkCameraID`; at the hub, both directions are refused in the control transaction. |
| 4 | The hub opens every connection, and a cell has nothing that it accepts. | `dialer`; `ImportEvent`; the allow lists of `cellProxy`. |
| 5 | The hub queues no change. | `joinSession` fails at once. |
| 6 | Events are copied under their identity, and an import is never exported. | `Event.Import`. |
| 7 | Every hub gateway follows every live stream, without storage or control, up to a rate. | `runLiveStream`. |
| 8 | A checkpoint passes an event only once the hub has stored it. Two synchronizers only repeat events. | `importEvents`. |
| 9 | A cursor resumes only in its own cluster. | A cell's cursors start with a hash of its root certificate. |
| 10 | Only alert updates and users are copied from the hub to a cell. Updates merge by the ordinary rule. | `storeUpdates`, `storeUsers`. |
| 11 | A list is complete, or names what it lacks. | `incomplete_cells`, `cellList`. |
| 12 | The hub authenticates and audits each request, and the cell authorizes the forwarded role and sites. | `selectCell`, `serveForwardedCall`. |
| 13 | No two clusters' times are compared without the offset, and none is rewritten. | `Event.GetLocalTime`, `offsetBounds`. |
| 14 | An archive deletes only on a complete answer. | `deleteOldFiles`, which also keeps the files of a cell that was erased or created again, and is off by default. |

## What a prototype had shown

It copied events over the public API, with one cut-off cell and 25,000 old alerts.

- An unpaced backlog delayed 11 of another cell's 16 alerts beyond 3 s, by up to 12.7 s. 500 events a second was still too fast on saturated CPUs, hence 200.
- An unordered replay kept the checkpoint far behind, and a failover repeated 6,000 events. The durable stream is ordered, and the live one is not.
- With a 1 s timeout that included the handshake and no backoff, 1,250 links never settled.
- The feed could skip an event that two publishers had (bugs/feed-skips-stored-copy.md).

## Decisions

| question | chosen | rejected, and why |
| --- | --- | --- |
| Where is a cell's name? | In the subject of its root certificate. Nodes, joins, backups and tokens all have it without a new field, and it is bound to the key that the hub pins. | A control document: `init --no-start` could not write it, and a camera could be admitted before it. |
| Which port? | A listener of its own, always TLS with the node's certificate. | The API port can have an operator's certificate, or none on loopback, so the hub would verify nothing there. The RPC port needs a certificate of the cell. |
| How does a cell know its hub? | By a client key in the TLS handshake, derived from the hub's signing key and the token. A used token is worthless, a lost reply can be repeated, and neither control state nor any gateway of the cell has a usable secret. | The token's own secret stays in shell histories, and two hubs could share it. A derived bearer secret, as at first: every gateway of the cell saw it, so a stolen one stayed an admin of the cell after its revocation. |
| How does the hub learn a cell's revocations? | It polls all of the cell's gateways for lists that the root key has signed, and only ever raises versions. They are part of the cell's definition, so a change closes every connection. | In the summary: that comes from the session's gateway, which can be the stolen one. Unsigned lists: the thief would revoke the honest gateways first. |
| Who synchronizes? | For each cell, a gateway that reaches it, agreed by polling the peers. | The first gateway in the control view fails when only the other centre reaches a station, and without a leader. |
| How is `stale` judged? | By an upper bound of the offset, from a request and its reply, stored with the event. | The time in each batch alone gives a lower bound. A queue on a thin link would then make old alerts look fresh. |
| Which gateway of a cell gets requests? | The one with the live stream, which is the only failure detector. Requests end with it. | A connection pool over all gateways waits for a timeout on each idle connection to a dead machine. |
| How is the backlog read? | As a stream that the hub reads slowly. | Pages: a cursor does not advance past events from memory in every case, so a page could repeat forever. |
| What is paced? | Only events without a [receipt of the live stream](cells-benchmark.md#what-the-runs-found), and audit entries at a rate of their own (2,000 a second). | Pacing all would cap a whole metro at 200 events a second. So did audit entries at first: each view in a station has one, and the ordered stream held alerts behind them. |
| Which users does a cell get? | Those of the sites that an admin of the hub has allowed, at the cost of one command for each site. | Those of all sites that it reports: a stolen cell would report every site and get every station's password hashes. Those that it was the first to report, which I built first: it could still claim a site that had users and no camera anywhere. |
| Who creates a cell's API and enrollment tokens? | Only its local admins. | Forwarded callers too, as at first: the cell has no account to bind the token to, so it outlived the hub's user. |
| How do audit entries resume? | A cell publishes a copy of a resumable type. | Making `audit` resumable would change every existing store and every feed's memory. |
| Who authorizes live view? | The hub, from a copy of each camera's site that a heartbeat invalidates. | A call for each viewer adds a round trip and cannot end the view. |

## Known costs

- Each event is written once for each hub gateway.
- Each cell has its own subscription for updates. After all gateways restart, each reads the hub's log from its checkpoint, four at a time.
- A thief who controls the link from before the revocation can hide it from the hub, and forge that cell's events. `cell remove` ends that.

## Where the time goes

`go run ./internal/lab/hubload`, on 8 CPUs that also run the emulated cells, over loopback and with the data in memory. The hub has three control nodes, three record nodes and
two gateways. One cell is real, with 16 cameras. The others are emulated, have 80 cameras each, and raise 50 alerts a second together. One run each, with phases of 12 s.
The limit is two hops on loopback and one write to two record nodes, about 0.5 ms. On real disks the write adds an fsync, up to the publisher's 30 ms.

| | 300 cells | 1,250 cells |
| --- | --- | --- |
| The real cell's feed to the hub's: p50, p90, max | 0.8, 1.2, 1.9 ms | 1.0, 1.3, 1.6 ms |
| Emulated cells to the hub's feed: p50, p99, max | 1.1, 3.0, 7.4 ms | 1.1, 2.5, 7.5 ms |
| The same beside a backlog and 40 cut cells | 0.8, 1.9, 4.0 ms | 1.1, 2.8, 6.2 ms |
| Slowest alert from the start of both gateways: feed, webhook | 0.41, 0.75 s | 1.01, 1.28 s |
| The synchronizing gateway; the other | 0.35 cores, 166 MB; 0.24, 123 MB | 0.51 cores, 412 MB; 0.35, 292 MB |
| All pages of `/cameras` | 24,016 in 0.53 s | 100,016 in 1.69 s |
| Backlog, from the heal until every cell is connected | 8,000 in 57 s | 6,000 in 42 s |

Gateways mostly wait; their CPU time follows the heartbeats. A backlog waits for `--cell-backlog-rate`, and the last 20 s or so are the phase in which the other 40 cells stay cut.
The slowest alerts at a start wait for their link's handshake. No alert was missing at the feed or the webhook.

With the default backlog of 25,000 alerts, which stands for 72 hours, and 300 cells, the others' alerts took at most 2.6 ms in the first 10 s of the drain. It ended after 168 s,
and the feed and the webhook had all 36,084 alerts.

**25 real cells** (`up --cells 25 --control 1 --machines 2 --simulate 2`, the same 8 CPUs, one run) started in 16 s. From a cell's feed to the hub's, 230 alerts took 1.2 to 1.3 ms at the median
and at most 7.3 ms, before, during and after 31 s in which the gateways of 10 other cells were paused. The hub then had all 452 alerts. That is 50 cameras: no run has had real cells under load.

**Replays of updates.** At first each cell's export replayed every event since its checkpoint. After a start at 300 cells, each record node used 0.25 cores for 12 s, for
only 20 s of history, and a heal after three days would have decoded the whole metro's log for each cell. Stores now skip other events in the index, an hour at a time:
0.07 cores at 1,250 cells. A separate stored outbox with a time as its checkpoint was rejected, because it misses an update that is stored late.

## Video on a thin link

A real cell and hub in one network namespace, with the cell's port limited by `htb` and a queue of 1,000 packets. Four exports and eight live viewers of two 4 Mbit/s cameras
ran through the hub for 20 s. The figures are the hub's delay after the cell's, p50 and max of about 22 alerts, one run each on a busy host.

| link | 64 KiB chunks | chunks scaled to the window |
| --- | --- | --- |
| 1 Mbit/s | not run | 59, 100 ms |
| 2 Mbit/s | 1,651, 3,199 ms | 48, 69 ms |
| 20 Mbit/s | 10, 45 ms | 13, 38 ms |
| 500 Mbit/s | not run | 3, 6 ms, with 457 Mbit/s of exports |

I had assumed that the send window would protect any link. But a full window grants one more chunk every 100 ms, so that dead clients stall nobody, which is a floor of
5 Mbit/s. Forwarded replies now use chunks of half of what the destination has just delivered, down to four packets. A thin link that is also distant needed [three more changes](bugs/window-on-distant-thin-link.md). Direct clients keep the large chunks,
since their scenarios were tuned with them and were not run again.
