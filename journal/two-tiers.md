# Two tiers of sampling

**Problem.** Every frame of every substream was decoded, for 29 ms a camera-second, although most zones are empty. Under overload the CPU went to
predicted frames whose pictures the model then had no time for: a study had 17 of 192 alerts late at 24 cameras a core.

## Where the time goes

CPU ms a camera-second, from `TestCost` with 32 cameras on an idle host, at the median of three alternating runs. The limit is what libavcodec and ONNX Runtime
take by themselves in the same profile.

| scene | version | decoders | capture | detect | cameras a core | limit |
| --- | --- | --- | --- | --- | --- | --- |
| empty | `bb87e2b` | 30.2 | 5.6 | 4.2 | 24.9 | |
| empty | now | 4.4 | 2.1 | 2.6 | 109 | about 200 |
| typical | `bb87e2b` | 30.2 | 8.2 | 46.9 | 11.7 | |
| typical | now | 22.2 | 5.4 | 15.0 | 23.5 | 36 |

On the typical scene libavcodec is 45% of all CPU and ONNX Runtime 21%. Thread wakeups are about 7%, and no function of ours has over 0.8%. Copying pictures through
the socket is under 2%, so shared memory was not built. The target of 25 was missed. Skipping the loop filter would close the gap, at the price of blocky snapshots.

Each change by itself, on a busy host, where runs differ by about 10%:

| change | gain |
| --- | --- |
| Only keyframes while nothing changes | Decoders, empty: 29.1 to 4.8 ms |
| Slots that start at keyframes, so the four frames after a group's last sample are never decoded; one request for each sample | Decoders, typical: 29.3 to 24.9 ms |
| Crops | Detect, typical: 32.1 to 17.7 ms |
| A timer slack of 20 ms in the companion, whose Go runtime woke every 20 µs during a library call | Its kernel time: 7.8% to 4.5% of all CPU |
| Counting instead of sorting in `blindness`, 8-byte loads for the cells, an early end of the amplification's search, and the nodes' shared tick | Capture, empty: 5.4 to 2.6 ms, together |

## The design

- **Priority by construction.** A decoding worker has two DRR queues, and serves the spare one only while the guaranteed one is empty. A guaranteed sample is
  expedited to the detectors, and no spare one replaces it in the mailbox. The prototype had one queue and a credit: its keyframes went through the lane's sampler,
  the model's budget and the mailbox, and each could drop them. Its late cameras had all three kinds of skip.
- **Catching up.** An idle stream keeps its compressed frames. A keyframe that shows a change makes it decode the group before, which delays that keyframe by at most 400 ms.
- **Reach.** A runner covers about four heights a second, so one of two keyframes shows them within two heights of a zone that they cross. The prototype's fixed
  64 pixels hold only for people up to 32 pixels at that speed. Someone who crosses the whole picture is in no keyframe, so a frame of 1.5 times the previous group's largest
  also wakes the stream. At a strictly constant bitrate that gives no signal.
- **No lazy decoding of B-frames, open groups or intra refresh.** It would need draining and flushing the decoder, for streams that the manual advises against. They are
  decoded fully, and admitted at that cost.
- **Overload sheds** spare samples, then the resolution of large crops, and a guaranteed sample only beyond what admission allows.

## Admission

A capture node declares its mean camera's measured CPU time, with hysteresis, because each change is a write and can move cameras. Until it has measured one it assumes full
decoding. Assuming keyframes instead would let one import of cameras with the common 2 s GOP overload every node threefold. The price is that a large import into an empty
cluster is refused until a first camera has run on each node.

A detect node times the model when it loads it. With the median of five runs and a whole picture reserved, a machine of four cores admitted 27 to 38 cameras a core, and still
gave them 1.7 to 2.3 samples a second: the runs were slowed by the other nodes' start. It now takes the lower quartile of nine, and admits 48 to 54, with no alert over 2 s.
Reserving only the reduced crop of a congested node admitted 57 to 60, and 2 to 12 of about 230 alerts took over 3 s. The reduced crop is the margin, so it cannot also be the reservation.

## Wrong guesses

- I planned backpressure from the lane to the decoder for catching up. The existing backlog of a burst handles those pictures unchanged.
- I expected the decoder's IPC, 6 to 12 ms in the study, to be copying. It was mostly wakeups: one request for each frame, and the runtime's monitor thread.

## A second attempt at 25 cameras a core

The same binary measures 20.4 to 27.5 on the typical scene, by host and by hour, so the variants below ran side by side or alternately.

| change | CPU | cost | decision |
| --- | --- | --- | --- |
| No loop filter in predicted frames; keyframes stay exact | 25.3 to 28.8 cameras a core (three pairs) | In two runs against one: held-out misses 8 and 10 for 5, false alerts 18 and 19 for 13 over all scenes. Most new misses are faint people, whose amplification also amplifies the blocks. | Removed. It is the commit "Skip the loop filter in a model's spare samples". |
| Several cameras' crops in one request to one companion | None: 23.8, 21.5, 20.7 for 23.7, 21.6, 20.7 | | Not kept. Crops rarely wait together. |
| The same, with up to 50 ms for others to join | 22.7 to 23.5 (medians of six); the detect node 15.5 to 14.2 ms | That delay for each alert. Full batches also count as saturation, which would stop the catching up that finds runners. | Not kept |
| Huge pages for the companions' `malloc` | 2 to 4% on a busy host, and none on an idle one | 0.5 MB a camera | Not kept |
| ONNX Runtime without memory patterns, and with denormals as zero | None | | Not kept |
| The model on every second sample while it follows known people | 6% of its pixels, about 2% of all | 8 or 9 held-out misses for 7, offline | Not kept |
| Capture and detect in one process | 21.3 to 21.6 (medians of three) | | The default already |

What stands in the way: libavcodec takes 47% and the model's kernels 16%, for work that recall needs. Only the loop filter is worth the missing tenth, and it misses people. An earlier offline run had found it harmless; the
held-out scenes on a real cluster did not. A 5 fps substream is the way to 40.

## The margin of admission

With `--detect-fps` set by hand on the slower of two hosts, the worst alert took 2.3 s at 42 cameras a core, 2.3 and 2.7 s at 46, and 3.2 to 5.2 s at 50 and 54. The faster host was late from 57. That is where
the congested crops alone take nine tenths of the cores. The whole-picture reservation was the only margin, and it shrinks with a fast model and is none for one of a fixed size. The congested cost may now take at most
three quarters of the reservation.

My first try, a flat 85%, admitted 33 on the slower host. That showed a second fault: the model's timing varied from 14 to 18 ms between starts, and included the scaling that the capture node's share already counts. It is now the fastest
of up to 24 runs on a mosaic. The faster host then admits 44 and 47, with alerts within 1.7 s.

## A third attempt: wakeups, and the model's graph

A profile by system call showed four wakeups for each call to a companion instead of two. On a Unix socket, a read wakes the peer for its freed send buffer, whether that blocks in `read` or waits in `epoll`. A picture also arrived in ten parts. My earlier
conclusion that shared memory could gain only the 2% of copying had missed both. Headers now go through a pipe each way, and payloads through a memory file. The companion's timer slack is 1 s.

Three alternating runs on an idle Zen 3 host, in cameras a core:

| scene | one socket | pipes and shared memory |
| --- | --- | --- |
| Typical | 21.3, 21.2, 20.9 | 22.1, 22.5, 22.9 |
| Empty | 88.5, 95.2, 98.9 | 100.4, 99.2, 103.6 |
| Crowded | 10.8, 11.1, 11.1 | 11.6, 11.7, 11.8 |

The other changes were timed by themselves, on a busy Zen 4 host:

| change | gain | decision |
| --- | --- | --- |
| YOLOX's first slices and convolution as one 6x6 convolution | 3 to 5% of the model | Kept. A companion starts 0.1 s later, because it compares both graphs. |
| The input's floats written in pairs | 0.23 to 0.12 ms for 416x224 | Kept |
| Saving the optimized graph, and loading it with the runtime's own fused SiLU | 3% of the model on small crops with cold caches, none on large ones | Not kept: it needs a temporary file |
| SiLU as a custom operator in AVX2 assembly | None; 6% slower on 64x96 | Not kept. `Sigmoid` and `Mul` are a quarter of the model, and I expected to save most of that. The fused kernel took 85% of `Sigmoid`'s time, and 104 callbacks into Go cost what `Mul` had. |
| Scaling in two passes of four pixels a word; color conversion by tables | None | Not kept |

**What stands in the way** of 25 on every host: libavcodec is 45% of the typical scene's time, the model's runtime 25%, all our Go code 18% and the kernel 7%. In a running node a crop costs 1.25 ms plus 112 ns a pixel, and a camera sends 3.5 a second.
So packing five cameras' crops into one input could save at most 3.5 ms of 44. It was not built. At this density a crop would wait 50 ms for the others, and its result would depend on another camera's pixels beside it, while the count of false alerts already
turns on such accidents.

With both kept changes, `9d2dd13b` gave 24.5 and 24.9 on the typical scene, and 19.5 while other tenants took a third of the host's time. The commit with only the pipes gave 21.0, 22.6 and 16.4 between those runs. That difference exceeds what the two changes gain by themselves, and the
host was contended in different phases, so it is no controlled figure. Admission with a train took 40.0 to 41.5 cameras a core on idle hosts and 36.5 on the contended one, where it measured a slower model; no alert took over 2.1 s.
