# Checking cells and a hub under faults

## Problem

Cells had tests of single alerts and a load rig with emulated cells, but no run compared every frame and alert through a cut. No run had a link with a delay either: the kernel has no netem.

## Decisions

| question | chosen | rejected, and why |
| --- | --- | --- |
| Who judges a cell? | The ordinary checker, once for each cell, with that cell's own faults as its truth. The tallies are then merged, so the report has the usual phases and machines. | One checker at the hub cannot see a cut cell. One truth for all cells exempts too much: a fault of record nodes in two cells would count as two failure domains. |
| What is the link? | A TCP relay with a delay, a rate that connections share in turns, and cuts that hold bytes, handshakes and closes until a retransmission with TCP's doubling timeout. | Packets through a TUN device have the real queue and congestion control, but need a namespace and a device, and work on one host only. A relay that resumes at the heal flatters the reconnection. |
| How do 72 hours arrive? | An injected fault publishes 25,000 alerts with capture times over 72 hours through a real gateway, store and feed of the cell. | Cameras alert at most every 8 s, so 16 would need 3.5 hours. |
| When must the hub have an alert? | By the end of the run, so a scenario sets the deadline. | Waiting until the hub has caught up passes a drain of any speed. |
| How does a run span machines? | Each shard starts, faults and judges its own cells, and sends only verdicts and the first receipt of each alert. | Installing 300 machines with `join` and cutting them from outside needs 100 sets of credentials. |

The relay ends each TCP connection, so a sender measures no queue, and an alert waits for one chunk of each other connection. It therefore says nothing about a FIFO that video fills.
[cells-and-hub.md](cells-and-hub.md#video-on-a-thin-link) has that case on a kernel queue. The old alerts also have new positions, so the replay does not read 72 hours of the index.

## What the runs found

| finding | before | after |
| --- | --- | --- |
| [The feed compared each alert with its camera's whole backlog](bugs/backlog-slowed-the-feed.md). | New alerts up to 25 s late, on 8 saturated CPUs | At most 217 ms, on 16 CPUs |
| The backlog's limiter had no burst, and lost the time of each late timer and each batch's writes. | 152 events a second of 200, on 8 CPUs | 187, on 16 |
| Audit entries shared that rate, in the same ordered stream. Found by reading, while sizing the large run. | One entry for each view in any station | A rate of their own |
| The durable stream paced events that the live one had delivered; see below. | Still behind after about 70 s | Caught up in 26 s |
| [Two cells with one problem broke `/metrics`](bugs/two-cut-cells-broke-metrics.md). | | |

The first two rows also differ in their CPUs, so they are not each change's own gain. Only the profile attributes the first.

**A hub that never caught up.** The durable stream skipped the backlog's rate only for events in the feed's memory. That holds 16,384 records, and each gateway and the synchronizer add one for each event, so it covers seconds
of a busy hub. Behind that horizon every new alert counted as backlog, and so did one that arrived just before its live copy. The 13 events a second missing above led me to it, although I did not confirm that they have this cause.
`hubload --cells 100 --alert-rate 400 --backlog 2000` shows it (8 CPUs, one run each; the old release also never finished in 230 s on a crowded host). Each link now keeps a receipt for each event that its live stream has published, until
the stored checkpoint passes it, and the durable stream waits for that write instead of repeating it. A larger memory in the feed would only have moved the horizon. Pacing by an event's age would have doubled what a flooding cell may send.

**The checker's own mistakes.** Its first poll of `GET /cells` alternated between the two failed gateways of a centre and saw nothing for 45 s, which passed and showed a reconnection of 26 s.
It now stays with a gateway that works, and 10 s without a list is a violation. After a passing run I raised the allowance for a reconnection from a guessed 5 s to the 7 s that the
hub's timeouts add up to (runs need 0.7 to 1.7 s), and `cells.yaml` from 200 to 210 s, since its backlog ended at 192 s.

## `cells.yaml`

One run on 16 CPUs: 6 cells, 96 cameras, 490,425 frames and 27,000 alerts. No frame was lost outside the two failed machines' gaps of 2.0 s. Local alerts took at most 380 ms.
The table has the slowest consumer of the hub after the cell's first, without the link's 20 ms. The limit is about 1 ms.

| during | feed, ms | webhook, ms | why |
| --- | --- | --- | --- |
| A cut of three other cells | 24 | 24 | |
| A backlog of 25,000, and four exports on a link of 2 Mbit/s | 52 | 51 | |
| The loss of a centre | 518 | 1,168 | Consumers leave a silent gateway after 0.6 s, and the output changes its gateway. |
| The silent loss of the cell's machine that served the hub | 1,973 | 1,973 | `liveSilenceTimeout` of 1.5 s, then a handshake. Two live streams would remove it, at twice the hub's writes. |

The backlog took 147 s, where the rate allows 125. The centre's loss cost 3 s, and 1,000 alerts that the live stream had delivered at the heal were paced again.

A second run, with seed 77 and the live stream's receipts, also passed. The backlog took 126 s, and the hub added at most 31, 46 and 394 ms in the first three rows. The last row had 23 ms: I did not check whether that machine
served the hub. It missed the target for memory: a process grew by 144 MiB against 128, after 119 in the first run.

**Memory.** A third run, with heap profiles, passed with 126 MiB. Two processes come near the target.

- The gateway of the cell with the backlog has 51 to 61 MiB live: the feed's 16,384 records, their encodings and the playback cache. All are bounded, and garbage doubles them.
- The hub's surviving gateway grew its goroutine stacks from 3 to 33 MiB during the centre's loss. Every write kept a call to each dead member of the event group for 10 s, which grows with the rate of events. Now at most 128 do.

A fourth run, with that and other changes of the same day, met every target: 98 MiB of growth, and a peak of 139 MiB at the hub's gateways where the third had 182.

**Two dead gateways.** With two gateways in each centre, a client waited 0.6 s for its own and 0.6 s for the next. An output polled the gateway that delivered for 1 s, and then all others for another. A rehearsal reproduced the
2.1 s at the webhook. The timeouts now overlap, which by their sums leaves 0.85 s and 1.5 s. [The second large run](second-run-with-100-cells.md#why-the-last-were-last) confirms both.

**A backlog that spans 72 hours of the index.** The injected alerts have new positions, so one run used a patched build: it wrote 25,000 alerts of three sources to the cell's stores with positions over 72 hours, and rewound the hub's cursor by 73 hours at the heal.
With 3 cells on 8 CPUs, the hub had all of them after 127 s, where the rate allows 125. Live alerts, also those of the same cell, took at most 21 ms more at the feed and 19 ms at the webhook. So the old positions cost nothing that shows.

## Cells on one host

`metro-cells.yaml` with 3 cells of 240 cameras passed on 8 CPUs, with the hub on 8 others. The cells used 5.2 cores: 1.4 for each cell's nodes, of which 0.34 is calibrated detection, 0.19 for its simulator and
0.15 for its checker. A cell of 10 cameras uses 0.35. `cells.yaml` with its full calibrated work needs 9 cores, and fails on 8.
