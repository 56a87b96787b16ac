# Lag on a slow capture machine

## Problem

Run 13 on [separate machines](separate-machines.md) had 2.08 s of lag, against a target of 2 s. One capture node ran at 1.7 to 2.3 s for
100 s before control relieved it, and the same few cameras were always the worst.

## Phases

All 16 of those that I checked had segment phases within 320 ms of each other. The phase was a CRC32 in nanoseconds modulo 1 s. Because 2^32 is
4.295 s, 295 ms of each second had 16% more cameras than the mean. I had first suspected the 16 Mbit/s cameras.

A node now gives each camera the least loaded of 32 slots. The local gain is within the noise. With one of four nodes limited to about
its own bitrate, the worst lag was 1,575 ms before and 1,572 ms after, one run each. It stays because it removes the bias.

## Not kept

**Half segments after a late acknowledgement** (`1d3abf3`, removed by `015ae1a`). By arithmetic it saves 500 ms. It was part of runs 14 and 15. With a 400 ms fsync on
all four disks, alternating on an idle 32-vCPU VM, the worst lag in seconds was:

| cameras | without | with |
| --- | --- | --- |
| 60 | 10.6, 7.8, 6.1 | 5.7, 6.0, 11.0 |
| 150, against `c013f5e` | 18.4, 19.0, 17.3 | 19.5, 17.9, 18.0 |

So no gain was shown. These runs also show that P4 fails when every disk is that slow. At 150 cameras the 16 MiB batch is near its limit;
the cause at 60 was not traced.

**Earlier relief.** One version shed a tenth of a node whose writes often waited 300 ms. Another counted acknowledgements that were 500 ms
overdue by capture time, which includes the socket and the encoder. A node was stopped and continued every 50 ms, at a randomly varying duty
cycle. Worst lag in seconds, by seed:

| mean duty cycle | `c013f5e` | by capture time |
| --- | --- | --- |
| 17%, about what the node needs | 2.1, 1.6, 2.2, 2.6, 2.8 | 2.6, 3.1, 2.4, 3.2, 2.3 |
| 12.5% | 6.2, 7.2, 5.3, 5.6 | 5.5, 5.2, 6.2, 7.2 |

A variant of the first gave 2.8, 6.2, 6.2 and 6.2 s at 12.5%, against 6.4, 6.3, 4.4 and 5.4 s. Neither helps, because the video up to the
handover must still pass through the starved node ([the bound](slow-uplink.md#the-bound)). With all its threads on one core, a node also missed
its heartbeats, and its imports took 3.3 to 15.5 s. A sudden loss of most of a capture machine's CPU therefore still violates P4.
