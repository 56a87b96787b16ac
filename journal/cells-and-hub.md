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
| 2 | No node, certificate, key, quorum or epoch spans two clusters. A cell has one hub, and a hub is no cell. | One stored secret hash; `checkNewCell`. |
| 3 | The IDs of a cell's cameras start with `NAME.`, and no others do. | `checkCameraID`; at the hub, both directions are refused in the control transaction. |
| 4 | The hub opens every connection, and a cell has nothing that it accepts. | `dialer`; `ImportEvent`; the allow lists of `cellProxy`. |
| 5 | The hub queues no change. | `joinSession` fails at once. |
| 6 | Events are copied under their identity, and an import is never exported. | `Event.Import`. |
| 7 | Every hub gateway follows every live stream, without storage or control, up to a rate. | `runLiveStream`. |
| 8 | A checkpoint passes an event only once the hub has stored it. Two synchronizers only repeat events. | `importEvents`. |
| 9 | A cursor resumes only in its own cluster. | A cell's cursors start with a hash of its root certificate. |
| 10 | Only alert updates go from the hub to a cell's log, and merge by the ordinary rule. | `storeUpdates`. |
| 11 | A list is complete, or names what it lacks. | `incomplete_cells`, `cellList`. |
| 12 | The hub authenticates and audits each request, and the cell authorizes the forwarded role and sites. | `selectCell`, `serveForwardedCall`. |
| 13 | No two clusters' times are compared without the offset, and none is rewritten. | `Event.GetLocalTime`, `offsetBounds`. |
| 14 | An archive deletes only on a complete answer. | There is no archive yet. |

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
| What is the hub's secret? | A key derived from the hub's signing key and the token. A used token is worthless, a lost reply can be repeated, and the control state has no usable secret. | The token's own secret stays in shell histories, and two hubs could share it. |
| Who synchronizes? | For each cell, a gateway that reaches it, agreed by polling the peers. | The first gateway in the control view fails when only the other centre reaches a station, and without a leader. |
| How is `stale` judged? | By an upper bound of the offset, from a request and its reply, stored with the event. | The time in each batch alone gives a lower bound. A queue on a thin link would then make old alerts look fresh. |
| Which gateway of a cell gets requests? | The one with the live stream, which is the only failure detector. Requests end with it. | A connection pool over all gateways waits for a timeout on each idle connection to a dead machine. |
| How is the backlog read? | As a stream that the hub reads slowly. | Pages: a cursor does not advance past events from memory in every case, so a page could repeat forever. |
| What is paced? | Only events that the live stream has not delivered. | Pacing all would cap a whole metro at 200 events a second. |
| Who authorizes live view? | The hub, from a copy of each camera's site that a heartbeat invalidates. | A call for each viewer adds a round trip and cannot end the view. |

## Known costs

- Each event is written once for each hub gateway, and once more by the synchronizer.
- Each cell has its own subscription for updates. After all gateways restart, each reads the hub's log from its checkpoint, four at a time.
- The hub does not know a cell's revoked node certificates. A revoked gateway of the cell that can intercept the link would learn that cell's secret: create a new token after a theft.
