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
| A chunk larger than the receive window was released, and its rest left later | Paced players have windows of about 100 KB, so much of the video bypassed the window. The RTT was 35 to 46 ms on a 2 ms path. Writes now fit the receive window. | Run 17 |
| At most two connections in the client | One console machine's second gateway stalled too, and the third was tried only after 2 s. | Run 17 |

## Memory

Each playback held a copy of its fragment beside the shared segment, and the cache's size did not count segments in use. Fragments
now refer to the segment. With 167 playbacks of 150 cameras on one gateway, growth fell from 136 to 108 MiB, one run each.

With all 500 on one gateway it did not fall (244 before; 264 and 280 after): 145 MB are the distinct segments that paced players are in the middle of.
Before the window, the kernel's send buffers held much of that. Dropping a waiting player's segment would bound it, at the price of reading
the segment again for each 100 KB that the player accepts. That was not built.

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
