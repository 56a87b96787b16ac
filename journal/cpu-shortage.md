# A shortage of CPU

## Problem

With 1,280 cameras confined to 2 of the 5 cores that they needed, recording lagged by 25 s while the status showed 5 samples a second. Only the detectors' batch times lowered sampling.
The shortage also fed itself: 250 trials in 4 s, 2.4 to 2.9 writes a segment instead of 2, forwards, and the spool. A prototype that lowered sampling, omitted third copies and told the planner
kept 5 s in one run of three; each part alone gained nothing reliable.

## The signal

A timer's lateness includes Go's run queue, the kernel's, a quota and stolen time. No counter has all four. Its mean, in a capture process:

| machine | wait |
| --- | --- |
| Idle | 0.5 ms |
| 90% busy, or one saturated core on which recording keeps up | 1.3 to 3 ms |
| 0.8 cores, recording behind | 6 to 25 ms |

The prototype's threshold of 15 ms is therefore late, and one of 1.5 ms would shed on every busy machine, which costs alerts up to 0.7 s. The kernel serves a thread that has slept first, so the
wait says little until the process itself has a queue. So shedding needs both a wait above 1.5 ms and recording that is behind. Cameras that send nothing, pending setups and an outage of storage do not count.

It is a fraction and not a switch. A switch with a hold of 3 s returns the whole load at once, and each return builds a new backlog.

## What the first version missed

Traced on four machines of 0.8 cores with 52 cameras each, which is about their limit. Each figure is one run on a shared host.

- **The floor cost as much as full sampling.** A saturated detector fills its batches. At one sample a second each batch has one frame, so detection kept 0.32 cores. With frames that may wait
  150 ms it took 0.25. I first let the detect process decide that from its own wait, without effect: its threads mostly sleep, so it measured no shortage. The sender's request now carries the time.
- **The cameras that were behind never caught up.** The median lag fell to 1.7 s while the worst rose to 17 s. A segment that is spooled before its encoding passes the encoder twice, and was charged both times.
- **Sampling returned while a few cameras were far behind,** because under a quarter were late. A camera now counts by its wait, up to four times.
- **Waiting video limited the writes that free it.** Above the memory budget each camera had one segment in flight, and the budget counted the waiting video. It was 32 MiB, or one second of a node that has
  just taken over, so every segment then took the way through the spool. The budget now follows the latency from a segment's end, and only the bytes in flight limit the writes.

In the protocol's simulation, with peers whose latency varies from 0.1 to 1.2 s, a sender that is short of CPU writes 2.01 copies instead of 2.22. It still leaves a hung disk within 2 s.

Those machines failed P4 with every version. At the floor they were still saturated, with a third of their CPU in detection.
