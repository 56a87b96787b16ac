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
5. **At nice 10 detection fell below the 1 fps floor**, to 90 frames/s for 280 cameras at worst. The default is now 7.
6. **One virtual disk cannot take 1.0 to 1.6 GB/s** beside the read-back, although `dd` wrote 4 GB to it at 1.2 to 2.4 GB/s.
   All three runs on it reached 21 to 31 s of lag, and lost frames. They also reported 1 to 3 `silent_hole`s, probably for
   [video that was still spooled](unobserved-video.md). The scenario's 12 record machines would have 12 disks.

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
| 280 | plus nice 5 | 1.77, 1.87 s | 6.5 s | 2.5 s | 2.1 s | 91 lag; invalid |
| 280 | nice 2 instead | 1.04, 1.27 s | 7.5 s | 1.6 s | 1.8 s | 141 lag |

280 cameras are more than 8 cores can serve. Nice 2 is better for alerts, but then recording hardly wins over analysis. The
7.5 s with fix 3 was not explained, and the profiled run that was meant to explain it did not repeat it. It may have been cause 7.

## Full size

The quarter size passed, but the full size did not. It showed two more causes.

7. **A lock convoy on the replication sender.** Per-second metrics showed that two of six nodes got almost no acknowledgement
   for 7 s while they kept encoding. In three goroutine dumps, 73 to 231 goroutines and all 12 link writers waited for the
   sender's mutex, and its holder was in `Seal`, which takes a new zero-copy buffer. Threads were blocked on the kernel's memory
   map lock, because each new buffer made its own `MADV_HUGEPAGE` call. A stalled sender returns no buffer, so the stall sustained
   itself. The buffer is now allocated and faulted in before the mutex is taken, and each 4 MiB of heap is advised once.
   Encryption itself still runs under the mutex. The effect of both changes on cameras per core was not measured.
8. **The simulator was late at the first aligned keyframes, but not at the later and larger bursts**, which points to new memory.
   It now reserves those buffers when the cameras vanish.

Every full-size run on tmpfs, in order:

| build | alert p99, max | lag | lag of the other 200 | resume | outcome |
| --- | --- | --- | --- | --- | --- |
| `53f9662`, a faster host | 0.82, 1.39 s | 4.3 s | 3.7 s or more | 2.0 s | No violation; invalid, the simulator was 476 ms late |
| fixes 1, 2, 4, a host that withheld CPU | 1.62, 2.00 s | 7.5 s | 5.7 s | 1.0 s | 78 lag |
| fixes 1 to 5, nice 5 | 1.00, 1.26 s | 8.4 s | 8.4 s | 1.0 s | 460 lag; invalid, 433 ms |
| the same, profiled | 1.03, 2.28 s | 9.1 s | 9.1 s | | 383 lag, 7 age, 1 missed |
| the same, with goroutine dumps | 0.97, 1.19 s | 7.7 s | | 1.0 s | 331 lag; invalid, 323 ms |
| the same, fifo | 1.00, 1.42 s | 7.1 s | 7.1 s | 1.0 s | 59 lag |
| plus 7 and 8 | 0.72, 0.95 s | 5.3 s | 1.7 s | 1.0 s | 22 lag |
| plus nice 7 (**chosen**) | 0.66, 0.98 s | 3.8 s | 1.7 s | 1.0 s | Passed |
| the same, fifo | 1.14, 2.10 s | 11.1 s | 10.5 s | 1.0 s | 139 lag |

Detection used only about 0.3 fewer cores at nice 7 than at 5, so part of that last step is probably the host's variation.

## Wrong guesses

- Autogroup scheduling does not defeat the nice values: nodes get their own process group, not their own session.
- The calibration is not biased. On an idle machine it gives 359 to 360 iterations a microsecond, and long runs sustain 356 to 358.
  The loop is 9 to 18% slower only when other cores are busy. It was left alone.
- Encoder threads at a lower priority were rejected on paper. A descheduled thread delays every stop of the world, and a segment
  that waits for its setup cannot spool, so a setup that waits for more than about 6 s loses frames.

## The storm's own seconds

Cores at half size on 16 CPUs (`0027c08f`), from a profile of all CPUs. The cameras return at second 0.

| second | setups and encoding | other capture | detection | record | gateway and checker | simulator | control | idle |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before | 0.5 | 0.9 | 2.0 | 0.6 | 1.0 | 0.5 | 0.3 | 9.9 |
| 1 | 8.4 | 1.7 | 2.4 | 0.9 | 0.9 | 0.9 | 0.3 | 0.5 |
| 2 to 4 | 5.9 | 2.4 | 3.3 | 1.3 | 1.2 | 1.2 | 0.4 | 0.2 |
| 6 to 8 | 6.1 | 2.0 | 1.7 | 2.5 | 2.0 | 0.8 | 0.3 | 0.4 |

The twelve encoder slots were occupied throughout, and each ran at half speed. Detection kept 3.3 cores in spite of its nice value, twice what its floor needs. The other 16 CPUs were overloaded, which hinders the kernel's
load balancing, but the first table of this entry has the same ratio on a whole machine. Shedding began only after 4 s, because it ignores the cameras whose setup is pending.

A model of one node with 200 cameras gives the worst lag, in s, by the cores that its slots get:

| order | 1.6 | 1.8 | 2.0 | 2.4 | 3.0 |
| --- | --- | --- | --- | --- | --- |
| Setups get half, as built | 6.3 | 4.8 | 3.9 | 2.3 | 1.7 |
| Setups before the returning cameras' segments, 3 to 1 | 5.9 | 4.5 | 3.4 | 2.5 | 1.8 |
| The oldest work of the returning cameras first | 5.5 | 4.1 | 3.3 | 2.2 | 1.8 |

A tenth more CPU gains more than the best order, and that order would let flapping cameras delay a healthy one that has just reconnected. So the order stays, and **shedding starts when the setups lack CPU:** their number times their
recent excess over their CPU time is 0.5 s for each slot. The queue's length alone would also shed on a dedicated capture machine, where that frees nothing and slows the healthy cameras' alerts.

| full size, alternating on an idle host | worst lag, s | RSS growth, MiB | passed |
| --- | --- | --- | --- |
| `075311dd` | 6.1, 5.7, 5.6 | 509, 546, 530 | 0 of 3 |
| With the early shedding | 5.0, 5.7, 3.4 | 570, 586, 455 | 1 of 3 |

The floor is reached 1.5 s sooner. One pair at half size beside other work had given the opposite result, 3.0 against 4.2 s.

**Memory** now also exceeds the checker's 512 MiB. With 80 cameras a node, the pool grew by 220 MiB: 100 in waiting and written segments, 45 in other large buffers, presumably live view's keyframes, 25 in open segments, which now all
fill at once, and 50 or more in idle buffers of sizes that the storm does not use.
Trimming the pool every second while it grows gave 243 and 189 MiB against 255 and 193, and was not kept.

**It still fails.** Three runs at `1954707e` with that trimming, after further changes to the encoder's shares and the detectors' priority, had lags of 11.3, 6.6 and 4.8 s, and grew by 455, 530 and 543 MiB. In the first, the VM waited 85 s for its
host's CPUs, and alerts were slow before the storm. The machine is full from second 26 to 34. Scaled from the table above, those 9 s hold 120 core-seconds of setups and encoding, 35 of detection and 117 of everything else, half of it in the simulator,
the checker and its reads. The backlog drains with the 11 cores that are left, so each 12 core-seconds saved take about 1 s off the lag. The largest items are the allocation of tmpfs pages for volumes (6), gap queries (8), the spool (5) and
page faults (4).

## With slabs

[Slabs and shared keyframes](buffer-memory.md#slabs-instead-of-size-classes) halve the memory that a storm must fault in. Full size on tmpfs, alternating on an idle host:

| build | worst lag, s | RSS growth, MiB | worst alert, s | passed |
| --- | --- | --- | --- | --- |
| `5494a383` | 3.9, 3.9, 3.8 | 473, 561, 554 | 1.1 | 1 of 3 |
| `aeda7441` | 3.0, 2.7, 3.3 | 309, 292, 369 | 1.1 | 3 of 3 |

The older build's lag is lower than in the runs above too, so this host was faster or calmer. The targets of 2 s and 500 ms are still missed; the worst alerts wait 970 ms for a sample, as at the floor of one a second.
