# Simulator

## Problem

The checker needs ground truth for every frame of 6,000 cameras for 30 minutes (270 million main-stream frames), the
streams must play in a browser, and `faircam up` may need nothing but Go. The target cost is 500 cameras a core.

## Frames are computed, not stored

A ring of encoded frames per camera is the obvious design. By arithmetic it takes 1.25 MB a camera for 2 s and 9.4 MB
for a 15 s backlog, and a 16-byte log record per frame takes 4.3 GB. Neither was built. Instead a frame is a function of
the seed, the camera, its sequence number and the faults scheduled before its capture time. A session's buffer is a
cursor; a backlog or a resend only moves it. The price is that a second session generates each frame again.

Sequence numbers count frames since the Unix epoch, so a restart needs no state file. A fault must not alter a frame
that one session has sent and another has not, so sessions and the injector read the clock under the camera's mutex,
and a fault starts strictly after that reading.

Frame phases are multiples of 1 ms. Coarser phases would batch the simulator's wakeups, but also the recorder's, and so
flatter its cameras per core.

## Picture

Uncompressed PCM macroblocks are the least code, but 160x90 then takes 23 KB, which is 6 s of a 30 kbit/s stream. So
there is a real encoder: Intra_16x16 with CAVLC, run once per station, figure and size. Three choices make a cached
slice valid anywhere in a stream:

- `frame_num` and the order count have a fixed width, so they are patched into the header.
- Constrained intra prediction makes a P-frame that draws the figure independent of earlier pictures.
- The clock is a separate slice of PCM macroblocks, so a new second needs no encoding.

Intra prediction uses unfiltered samples, so deblocking is on although the encoder does not implement it.

| lines | first QP | keyframe bytes | render and encode | final QP |
| --- | --- | --- | --- | --- |
| 90 | 38 | 1,329 to 1,465 | 15 ms | 38 |
| 180 | 27 | 9,544 to 10,261 | 45 ms | 29 |
| 360 | 22 | 34,224 to 37,481 | 190 ms | 24 |
| 720 | 21 | 87,682 to 96,519 | 780 ms | 22 |

I had guessed 20 KB at 360 lines and 55 KB at 720; the first quantizers left no padding at the lowest bitrate of each
size. The renderer now casts two rays a pixel, and four only where they disagree.

Padding is a user data SEI, because a relay may legally drop filler NAL units. It is AES-CTR output rather than slices
of a shared random pool, which deduplication would compress. A test shows that frames pass byte for byte through
MediaMTX while it repacketizes them. Chromium 156 played 6 s each at 90, 360, 720 and 1080 lines (the last with B-frames
and 8 slices) to the end, with no error and no corrupted frame.

ffmpeg 5.1 prints `co located POCs unavailable` when it joins a B-frame stream mid-GOP, and a warning from 32 slices a
picture. The tests that require an empty ffmpeg log therefore start B-frames at a keyframe and use at most 31 slices.

## Vanishing

A switch reboot drops SYN packets. I built a listener per camera with a drop-all socket filter. The test kernel answered
`SO_ATTACH_FILTER` with "operation not supported", so I removed the feature and its test instead of shipping it
unverified. Sessions still go silent with no FIN or RST, but a new connection is accepted and its request waits for the
camera's return. A measured resume time is therefore optimistic by up to the client's redial interval.

## Lateness

Time blocked in a write is the client's doing, and must not invalidate a run. Only the delay of a session's timer
counts. CPU starvation delays timers, while a blocked session has none.

## Cost

`BenchmarkServe`, 4 + 1 Mbit/s on average, on a 32-vCPU AMD EPYC VM that was running other work.

| writes | cameras | threads | load average | cameras per core, each run |
| --- | --- | --- | --- | --- |
| per frame | 500 | 2 | 21 to 27 | 444, 481, 470 |
| per frame | 100 | 1 | 60 to 110 | 367, 376, 444 |
| per packet | 500 | 2 | 21 to 27 | failed: 17,762 frames discarded |
| per packet | 100 | 1 | 60 to 110 | 174, 171, 162 |
| per packet, alternating with the next row | 100 | 1 | 110 | 166, 174, 132 |
| per packet, 32 in one `sendmmsg` | 100 | 1 | 110 | 171, 181, 135 |
| per frame | 500 | 2 | 25 | 498, 482, 488 |
| per packet | 500 | 5 | 25 | 162, 160, 164 |
| per frame, 30 + 30 kbit/s at 5 fps | 6,000 | 3 | 25 | 3,156, 3,038, 3,072 |

Against the recorder in `scenarios/steady.yaml`, one run gave 540. So writes per frame are at about the target, and
writes per packet miss it by a factor of three.

With one write a frame, a session spends 55% of its time in the write and 30% generating and packetizing. With one
write a packet, 70% is inside `tcp_sendmsg`, which on loopback includes the receiver's half of TCP. A camera sends about
500 packets a second, so 500 cameras a core allows 4 µs a packet, and the kernel alone takes about 8. I expected 15%
from `sendmmsg`; it gave 3%, which does not pay for unsafe, Linux-only code. Letting the kernel coalesce packets would
defeat the mode's purpose.

The first 6,000-camera run was 60% off its expected bitrate. The benchmark's clients sent no keepalive and connected one
at a time, so the probable cause was the 60 s session timeout. They now connect in parallel with a longer timeout,
and the run passes.
