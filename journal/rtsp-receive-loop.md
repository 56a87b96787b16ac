# The RTSP receive loop

Receiving is the largest CPU cost of a recorder, and early probes blamed wakeups and allocation rather than copies.

## Main streams

500 uneven cameras averaging 4 Mbit/s, served by a separate process, with GOMAXPROCS=8 and a 4 s window. Each round ran
every variant in turn. Every frame's sequence number was checked, and the bytes of one frame in 500. The 32-vCPU machine
was shared (load averages 24, 131 and 199 at the start of the rounds), and the benchmark ran at niceness -10.

| Receiver | Cameras per core | With one packet per write | Live kB per camera |
| --- | --- | --- | --- |
| gortsplib's client and depacketizer | 256, 282, 294 | 194, 216, 212 | 380 |
| the same over a batching connection | 486, 494, 458 | 469, 516, 486 | 510 |
| own loop, reading at once | 392, 452, 438 | 256, 272, 269 | 88 |
| **own loop, 97 ms timer and SO_RCVLOWAT** | **1382, 1640, 1434** | **1274, 1377, 1587** | 95 |

By the medians, batching alone gains 1.7 times, the own loop alone 1.6 times, and both 5.1 times. The own loop also maps
time and finds resent frames, which the library variant did not. Commit a30651a has the library variant.

The price is a mean delay of 89 ms instead of 1 ms. Of that, 40 ms is waiting for the next frame instead of trusting the
marker bit, because one wrong marker would record half a frame.

## Substreams

The plan was not to batch substreams, since their latency is alert latency. That made a 1 Mbit/s substream cost about
three times as much as a 4 Mbit/s main stream. But only one frame in five is sampled, and its capture time is predictable,
so the session now sleeps until then and blocks on the socket only if the frame is late.

| Reads | Cameras per core | Mean delay of a sampled frame |
| --- | --- | --- |
| at once | 437, 545, 555 | 1.2 ms |
| **when a sample is due** | **1584, 2154, 1866** | 5.0 ms |

## Handshake

gortsplib encodes requests and resolves control URLs. Its response parser rejects bare line feeds, and its Digest sender
has no qop or opaque, so responses, SDP and Digest are our own short, fuzzed code.

A 600 ms dial timeout finds a returning camera quickly but would lock out a slow one for good. A growing timeout would
slow a reconnect storm. So one handshake continues in the background while fresh ones are tried.

## Watchdog and backlog

Closing a connection after 2 s of silence would discard a backlog that arrives 15 s later. The silent connection is
therefore kept while the client redials. The first version took whichever connection had a packet first, and a test lost
the rest of a GOP when the new one won. The old one is now preferred until the new one delivers a frame.

## A damaged frame that was recorded

The packet loss scenario found a frame recorded with one fragment missing. A skipped sequence number discarded the frame
only once it had a slice, and the fragment belonged to an SEI before it. A test now drops each packet of a frame in turn.
