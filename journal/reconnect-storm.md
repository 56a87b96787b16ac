# The reconnect storm on one machine

## Problem

`reconnect-storm` failed and was invalid on 32 vCPUs: the simulator ran 0.5 to 0.8 s late, cameras resumed in 5.9 s, and
healthy cameras lost frames. [scenarios.md](scenarios.md) has the earlier runs.

## Where the CPU goes

Cores at full size, at `53f9662` (before the changes below), with the recordings on tmpfs. One run, sampled every 2 s.

| phase | capture | detect | record | gateway | simulator | checker | sum |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1,000 cameras | 8.3 | 12.4 | 2.9 | 1.7 | 1.8 | 1.0 | 28.1 |
| 800 are away | 3.4 | 6.3 | 1.6 | 1.2 | 1.2 | 0.4 | 14.1 |
| about 5 s after the first returns | 16.4 | 5.8 | 3.6 | 2.2 | 2.5 | 0.9 | 31.4 |

The machine is nearly full before the storm. The storm adds 40 core-seconds of setups, and its tripled keyframes add about
75% to the bytes of 800 cameras for 5 s. That can only come out of detection, so the question is whose detection.

## Causes

1. **Garbage collection stalled capture nodes.** The collector's goal was 5% above the live heap, which is mostly video.
   The first keyframes need some hundred MB of new buffers a node, so collections followed each other, and under CPU
   shortage each took 100 to 190 ms, up to 64 ms of it with the world stopped. In a run beside 16 busy cores, gaps had the
   cause `capture_stalled` (no tick for 1 s), control declared a capture node down 2 s into the storm, and healthy cameras
   lost frames at that moment. A node now keeps `GOGC=100` and forces a collection when garbage other than pool growth reaches
   the old limit. At a quarter size the storm then has 3 collections. No later run on tmpfs lost a frame.
2. **The simulator held 1.2 to 2 GB of frame buffers.** Each write in progress held two, and each grew to the largest
   keyframe. Its collections during the storm took 320 to 440 ms. Buffers now have the frame's size: 108 MB live with 250
   cameras. A local simulator also runs at nice -10 where permitted, which makes the bursts sharper, not milder.
3. **Encoder slots were shared by bytes.** A 16 Mbit/s camera needed four rounds for a segment, and by arithmetic a round
   with 133 backlogged cameras takes 0.4 s or more. Shares now follow the declared bitrate.
4. **Detection was shared equally** between the 200 and the 800. Cameras that return from an outage now yield first for 10 s.
5. **At nice 10 detection fell below the 1 fps floor**, to 90 frames/s for 280 cameras at worst. The default is now 5.
6. **One virtual disk cannot take 1.0 to 1.6 GB/s** beside the read-back, although `dd` wrote 4 GB to it at 1.2 to 2.4 GB/s.
   All three runs on it reached 21 to 31 s of lag, and lost frames. They also reported 1 to 3 `silent_hole`s, which were not
   traced; the lag exceeded the 15 s of retention. The scenario's 12 record machines would have 12 disks.

## A quarter size on 8 cores

Two capture, four record and two detect nodes with two workers each, on tmpfs, one run a row. The other 24 cores ran other
work, and equal builds differ by a factor of two, so only large differences mean anything. Causes 1, 2 and 4 were not measured apart.

| cameras | build | alert p99, max | lag | frame age | lag of the other 20% | violations |
| --- | --- | --- | --- | --- | --- | --- |
| 250 | `717eac7` | 1.73, 1.97 s | 4.2 s | 2.8 s | | none |
| 250 | the same, profiled | 1.77, 2.72 s | 7.7 s | 3.2 s | | 16 lag, 37 age, 2 missed intrusions |
| 250 | fixes 1, 2, 4 and an 8 ms read tick | 0.93, 1.55 s | 2.7 s | 1.9 s | | none |
| 250 | the same, ten minutes of other commits later | 0.63, 1.56 s | 1.6 s | 1.7 s | | none |
| 250 | that with nice 5 | 0.99, 1.17 s | 4.0 s | 1.8 s | | none |
| 250 | fixes 1, 2, 4, fifo | 0.89, 1.25 s | 2.4 s | 2.3 s | 2.4 s | none |
| 280 | fixes 1, 2, 4 | 2.33, 2.58 s | 9.9 s | 3.7 s | 8.0 s | 93 lag, 43 age, 1 missed |
| 280 | plus 3 | 2.98, 3.66 s | 8.4 s | 4.8 s | 7.5 s | 205 lag, 315 age, 3 late, 13 missed |
| 280 | the same, profiled | 1.79, 1.99 s | 4.0 s | 3.0 s | 1.7 s | none |
| 280 | plus nice 5 (**chosen**) | 1.77, 1.87 s | 6.5 s | 2.5 s | 2.1 s | 91 lag; invalid |
| 280 | nice 2 instead | 1.04, 1.27 s | 7.5 s | 1.6 s | 1.8 s | 141 lag |

280 cameras are more than 8 cores can serve. Nice 2 is better for alerts, but then recording hardly wins over analysis. The
7.5 s with fix 3 was not explained, and the profiled run that was meant to explain it did not repeat it.

## Wrong guesses

- Autogroup scheduling does not defeat the nice values: nodes get their own process group, not their own session.
- The calibration is not biased. On an idle machine it gives 359 to 360 iterations a microsecond, and long runs sustain 356 to 358.
  The loop is 9 to 18% slower only when other cores are busy. It was left alone.
- Encoder threads at a lower priority were rejected on paper. A descheduled thread delays every stop of the world, and a segment
  that waits for its setup cannot spool, so a setup that waits for more than about 6 s loses frames.
