# Alerts beside bulk traffic

## Problem

At 6,000 cameras, 7,892 alerts were late. A gateway put an unbounded amount of video, and of `segment` and `analysis`
events, into the queues that its alerts had to pass. The shared rate limits helped only while `--network-mbps` was right,
and no flag can know a client's link. [event-fan-out.md](event-fan-out.md) had blamed packet loss, from retransmission
timeouts that were a symptom of the queue.

`scenarios/impaired-links.yaml` reproduces it on one machine, with a network namespace for each machine. The worst alert
took 13,372 ms before the window and 382 ms with it, one run each.

## Options

A prototype compared these with 600 cameras on separate machines, 200 consoles and 500 playbacks. One gateway and one console
machine had 150 Mbit/s, and another gateway lost 5% of its packets. Each figure is the worst alert of a 23 s window.

| gateway | ms |
| --- | --- |
| `62b128f`, BBR and CUBIC | 10,853 and 12,313 |
| Each viewer limited to twice its bitrate | 10,825 |
| Early retransmission only | 14,642 |
| That, and a fixed window of 1 MiB whose slots expire after 100 ms | 11,752 |
| A fixed window of 256 KiB only | 1,637 |
| That with early retransmission, which limits a gateway to about 305 Mbit/s | 296, 300 |
| An adaptive window with early retransmission (chosen) | 328, 321, 326 |

Sending each alert through two gateways does not help when the console's own link is full: the first copy took up to 9.9 s.

## The design

- **Two windows.** One for each client address protects that client's link, and one for each local address protects the
  gateway's. With per-client windows alone, 100 clients at the minimum of two chunks would queue 12.8 MB.
- **Release by overtaking.** Slots that expire remove the bound exactly when the queue is long. Instead, an acknowledged chunk
  releases all that were granted before it, since a FIFO queue cannot still hold them. Dead and stalled clients then cost the others nothing,
  and at most one limit is granted for each round trip.
- **Distance.** A chunk counts with the share `target / (target + minimum RTT)`, which is the part of it that waits in a queue.
- **Reads.** The same window bounds the segments requested from record nodes, with a target of 50 ms because a read includes its disk.
  Overtaking keeps a hung disk from holding it. The read-ahead of a long export, 4 MiB on its own connection, is outside it.
- **Clients** open another connection after 600 ms of silence and keep the first that delivers. They need no deduplication, because
  both resume from one cursor and the loser is closed before any of its events is used.

## What went wrong

| mistake | effect | found by |
| --- | --- | --- |
| The polling interval grew with the time that a request had waited | With 83 playbacks a client, acknowledgements were seen 50 ms late and each client got 16 Mbit/s. Every alert target was met, because no video flowed. | Run 16. Scenarios now have a target for `playback_mbps`. |
| A client's window had the same target as the link's | It shrank for a queue that others had built. A client 100 ms away got 8 Mbit/s of its 200. | The simulated link in `sender_test.go` |
| The limit changed by `target / queueing delay` | That ignores the bytes on the wire, so a distant client oscillated, with 157 ms of queue. It is now `(target + base) / delay`. | The same |
| A chunk larger than the receive window was released, and its rest left later | Paced players have windows of about 100 KB, so much of the video bypassed the window. Writes now fit the receive window. I had also blamed it for an RTT of 40 ms on a 2 ms path, but that stayed; it is probably the players' delayed acknowledgements. | Run 17 |
| At most two connections in the client | One console machine's second gateway stalled too, and the third was tried only after 2 s. | Run 17 |

## Runs on separate machines

`alerts.yaml`, 600 cameras on 15 converged machines, with three gateways and six console machines: 38 shared VMs whose traffic passes user-space
tunnels. The numbering continues [separate-machines.md](separate-machines.md). Runs 17 to 19 were valid and held P1 to P5; run 16 was not evaluated with its fault times. Figures are ms.

| run | code | TCP | F1 to F3: max, p99 | impaired links | gateway paused | gateway killed | playback under F1 to F3, Mbit/s | its start, p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| target | | | 500, 300 | 1,000 | 1,000 | 1,000 | | 500 |
| 16 | before `67ffb44` | BBR | 240, 226 | 281 | 799 | 486 | **96** | none began |
| 17 | `67ffb44` | BBR | 376, 283 | 873 | **2,176** | 614 | 1,981 | **2,957**, all cameras |
| 18 | `a4731c8` | CUBIC | 296, 232 | 595 | 739 | 438 | 1,926 | 102 |
| 19 | just before `fb07854` | BBR | 337, 238 | 779 | 774 | 355 | 1,776 | 145 |

- The changes between runs 17 and 18 were not measured one by one. The impaired window is slower than the prototype's 330 ms. It also has F1 to F3
  and 12 readers of every event, but which of them costs the difference was not measured.
- A clip that ends during its camera's outage starts after about 2.6 s, because the gateway waits for video that may still arrive. Runs 18 and 19 had
  a p99 of 2,675 and 2,688 ms with those clips. They are now reported as `faulty_camera.playback_start_ms`.
- **Missed:** a gateway grew by 217 and 256 MiB in runs 18 and 19. In run 18 it had grown by 126 to 136 MiB with its own 167 playbacks before any link
  fault; the peak came when it took over those of a killed gateway.
- One export between two idle VMs with BBR, alternated, at the default limit of 1,000 Mbit/s: `62b128f` 881, 992, 945, 922; the window 770, 939, 997, 959.
- One export from the loaded cluster took 885 to 990 Mbit/s with CUBIC, and 986, 904, 942 and 535 beside another from a client 100 ms away, which got 143 to 169.
  With BBR it took 339 to 430 alone and 359 to 401 beside that client, which got 176 to 187. The lower rate with BBR was not traced.

`TCP_RTO_MIN_US` by itself, on `impaired-links.yaml`, alternated: the worst alert was 457 and 511 ms without it, and 319 and 341 ms with it.

## When a link's rate falls

At 6,000 cameras, an alert that began 0.1 s after the links were capped took 1.38 s. A limit grows to its maximum on a free link, and shrinks only after
a round trip through the new queue. A capped link therefore received up to 2 MiB from **each** gateway, and a gateway 8 MiB of reads, which take 450 ms at 150 Mbit/s.
The bytes in flight are now also bounded by those that the window delivered recently, a sum that decays over twice the target delay. It falls with the link's
rate, and the gateways that share a client's link together send no more than that link has just carried.

On a simulated link, that shortens the longest queue from 200 to 158 ms for sends and from 245 to 174 ms for reads. **On real sockets it gains little.**
The reproduction has 160 cameras, 334 playbacks, five gateways, one of them lossy, and ten readers of every event. Its build was patched for the VMs' MTU of 60,000, and padded
the `analysis` events to 70 KB, or 56 Mbit/s. Three runs each, alternated, with caps of 150 Mbit/s for 5 s:

| window | worst alert, ms | with only a gateway's link capped | a gateway's RSS growth, MiB |
| --- | --- | --- | --- |
| The adaptive limit | 536, 644, 570 | 417, 644, 570 | 280, 266, 273 |
| And the delivered bytes | 540, 602, 523 | 378, 424, 344 | 260, 268, 268 |
| And queued events bounded by size; two later runs | **995**, 445 | 510, 288 | 183, 186 |

The 995 ms was not traced. **Bulk events matter more than video.** In longer runs with the adaptive limit and the padding, the worst alerts took 642, 1,028 and 518 ms and a gateway grew by 442 to 603 MiB.
Without the padding, and with the new bound, they took 358, 276 and 350 ms and it grew by 134 to 158 MiB. I first credited that to the window: a rebase had silently disabled the padding.
Two things follow. A subscription's queue was bounded only by count, and now also by size. And the events that a gateway **receives** pass no window, so on a capped
inbound link they share a queue with alerts. That is not fixed, and is the likeliest cause of the 1.38 s; nothing here has run on separate machines.

On free links with 500 playbacks, the p99 of a playback's start was 157 and 132 ms before, and 224 and 118 ms after.
`BenchmarkVideo` exports 951, 942 and 1,119 MB/s before, and 1,035, 1,075 and 1,289 with this and the gathered writes below.

**A wrong guess:** that the capped queue was short and dropped alerts, so that the limit should follow retransmissions. With a queue of 256 KiB, no alert took over 309 ms
in any of these runs. That controller was written and discarded.

## Memory

Each playback held a copy of its fragment beside the shared segment, and the cache's size did not count segments in use. Fragments
now refer to the segment. With 167 playbacks of 150 cameras on one gateway, growth fell from 136 to 108 MiB, one run each.

With all 500 on one gateway it did not fall (244 before; 264 and 280 after): 145 MB are the distinct segments that paced players are in the middle of.
Before the window, the kernel's send buffers held much of that. Dropping a waiting player's segment would bound it, at the price of reading
the segment again for each 100 KB that the player accepts. That was not built.

A gateway that takes over 250 playbacks of 240 cameras beside its own 250 held, at its peak: 111 MB of segments in use, 30 MB of idle or rounded-up buffers, 26 MB of stacks,
35 MB of other live heap, and about 70 MB of garbage and partly used spans. Each waiting player also held a write buffer of 64 KiB, 21 MB in all. A write now gets one
only while it is granted. The growth was 316 MiB before that (one run) and 257 to 278 MiB after it (five runs), so **the target of 128 MiB is still missed**.

| further option | why not |
| --- | --- |
| Free the sent part of a segment that has one viewer | Two thirds of the bytes have one viewer, and half of those are sent: about 35 MB, for more reads. |
| Read segments in parts | A segment is authenticated as a whole, so it needs a new stored format. It is the only option that bounds the video for each viewer. |
| Let the kernel hold the rest | It lowers the RSS and uses more memory, outside the window. |

Reads of single segments are a second source: each is loaded before it waits for the window. With the checker on the same gateway, the buffers grew by 90 MB within a
second while the players' segments did not. Only `--max-video-streams` bounds that.

### A takeover on one machine

240 cameras, 200 consoles and 334 playbacks on two of three gateways, over HTTPS in network namespaces, on 10 shared cores. One of the two is killed.
The other grew by 174 to 206 MiB in four runs. At the peak of the run with 203 MiB:

| part of the growth | MiB | bound |
| --- | --- | --- |
| Pooled buffers, mostly the segments that players are in the middle of | 103 | One segment for each of `--max-video-streams` |
| Garbage and partly used spans | about 55 | The scannable memory, checked once a second |
| Other live heap, mostly connections | 23 | `--api-max-connections` |
| Stacks | 16 | The same |

**A second cause appears when reads are slow.** A read that takes 100 ms asks another record node, and the late answer's buffer was left to the garbage collector.
The collection pacer counts every pooled allocation as live, so it did not see that garbage. With a link of 150 Mbit/s and then 250 IOPS on each disk, the pool
allocated 251 MiB, and on a saturated machine 453 MiB, where the gateway grew by 266 MiB. Late answers now return to the pool. It then allocated 75 MiB, and the growth
fell from 179 to 158 MiB, one run each. With fast reads nothing changes: 196 before and 203 after. **The target is still missed.**

| further option | why not |
| --- | --- |
| Allow half the garbage, and check four times a second | 182 against 206 MiB in the one valid pair, for about twice the collections. |
| Make `--playback-cache` a hard limit, and read a waiting player's segment again | Not built. 48 MiB give each of 334 players 150 KB of a 500 KB segment, so disks and the inbound link would carry over three times the reads, just when a gateway has failed. |

## A browser, and nginx

Chromium played four recorded cameras of 8 Mbit/s over HTTPS, on a link of 10 Mbit/s with a queue of 1,000 packets. The link was full in every case.
Each figure is the range, over 8 intrusions, from the onset until the console showed its notice. The machine had a load average near 100 on 32 cores.

| path | ms |
| --- | --- |
| `62b128f`, HTTP/2 | 986 for the first; the other 7 had not appeared 2 s after the last |
| The window, HTTP/2 | 188 to 317 |
| Behind nginx, HTTP/2 | 903 to 1,337 |
| Behind nginx, HTTP/1.1 | 278 to 671 |
| Behind nginx, HTTP/2 with `sndbuf=64k` (now in `deploy/nginx`) | 187 to 394 |

## A rehearsal of the design limit

`design-limit.yaml` with 1,300 cameras on 32 machines, 16 to each of two 8-core VMs, and the code of run 19, was valid and held P1 to P5.
The worst alert took 352 ms and the failover gap was 2.0 s. The lag under the slow disk, 2,025 ms, missed its target.
