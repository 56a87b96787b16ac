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

Those machines still failed P4, with a third of their CPU in detection, and the next trace showed why. **A starved detect node measured slow batches, and so divided the frames among its workers,** as it does
for a slow model. The fill time had no effect there. A batch for a sender that is short of CPU may now last 400 ms: at the floor, batches have 6 frames and detection takes 0.13 cores for 35 cameras instead of 0.22.

## Results

`scenarios/cpu-shortage.yaml` cut to 32 s, with 0.55 cores a machine, alternately on an idle host. The older program also lacks 45 minutes of other changes.

| | before | after |
| --- | --- | --- |
| Worst recording lag, s | 26.1, 16.3, 23.6 | 9.8, 7.0, 5.1 |
| Median | 13.1, 2.7, 7.1 | 1.2, 1.1, 0.9 |
| Runs that lost frames | 2 | 0 |

**None of those kept 5 s.** Recording and the floor need about 0.55 cores there, so the backlog of the first 2 s drains slowly. The whole scenario passed once at 0.55 on other CPUs, with 3.5 s.
At 0.65 cores it passed with 3.4 s; the older program was not run there. The scenario had 0.65 for a while, and is back at 0.55, because a failure is no reason to lighten it.

**The floor was not guaranteed then.** Detection had a lower priority, so a capture process that saturates its machine starves it. With 270 cameras in `halls.yaml`, frames were up to 4.5 s old during the failover,
before and after these changes.

## Shedding two seconds sooner

A trace of each capture node showed where the remaining 5.3 s came from. Shedding began only when a segment had waited for a second, 2.3 to 3.7 s after the limit, and took another 0.75 s. By then the planner had
started trials and moved cameras between equally short machines, and the worst cameras were the moved ones.

The storage wait cannot have a lower threshold, because a slow disk raises it too. A segment's wait for its encoder slot has no such cause. So 250 ms of that, with a wait for a CPU above 5 ms, now
counts as being behind, and sampling falls within 0.4 s. The scenario cut to 34 s, one run each: worst lag 5.3 s before and 2.8 s after, and 2.4 s with only a third of the machines short. No camera moved.

**The whole scenario still fails on a busy host.** With the host 80 to 99% busy, the 30 s with all machines short had 12.0 and 10.2 s of lag, and 10.8 s without the next section's reserved workers. The part with a third short
had 2.2 s, and 6.6 s without them. In each run the lag was about steady for 10 to 16 s, and then grew until the limit ended. I first read the series as a peak that drained, but it is indexed by capture time.

Only one of them has a trace. Shedding held the waits under 0.8 s for 16 s. Then about 30 trials, as many as one node had cameras, started within 0.5 s on machines that were themselves shedding. Their setups
put those machines behind, and segments that then pass through the spool cost more than the machine has. I suspect one late heartbeat: the cluster counts as overloaded only while most nodes have late video, which
shedding now prevents. No log names a trial's reason, so that is unproved, and I left the failure detector as it is.

A critical camera had a second alert in one run. Its standby raises one when the owner is 1.4 s behind, as frames were then.

## The floor under saturation

In `halls.yaml` with 270 cameras, a survivor has 72 cameras on one core. Recording needs 0.8 of it and the floor 0.2, so the machine is full before the 22 session setups. Five workers at nice 7
got 0.03 to 0.16 cores, and a batch took up to 1.7 s.

| option | verdict |
| --- | --- |
| A lower nice value | Tried in [the reconnect storm](reconnect-storm.md): at 2, recording hardly wins over optional samples. |
| Raise the priority for guaranteed frames | An unprivileged process cannot undo a nice value, and a model runs in other processes. |
| **A fifth of the workers are never niced, and take work first** | Chosen. The floor is a fifth of the full rate, so no frame needs a label. The node's network threads keep their priority too. |

That alone made recording much worse, and the trace showed why. The median wait fell to 1 s while one camera's rose to 9.7 s: on a full encoder every camera gets the rate at which it produces, so one that is behind stays
behind, and one that passes through the spool loses more. A camera's share now grows with its backlog's age, from 1 s on and up to threefold. A camera above its contract gets no such weight.

The scenario cut to 32 s; each figure is one run on 16 CPUs of a busy host:

| | cameras | worst lag, s | worst frame age, s | late or missed alerts |
| --- | --- | --- | --- | --- |
| Neither | 270 | 5.4 | 4.3 | 3 |
| Reserved workers | 270 | 11.8, 12.8 | 3.8, 3.2 | 3, 0 |
| The weight | 270 | 6.0 | 4.1 | 4 |
| Both | 270 | 7.2 | 2.98 | 0 |
| The weight | 245 | 3.6 | 3.8 | 2 |
| Both | 245 | 4.7 | 2.5 | 0 |

**270 cameras still fail.** What stands in the way is CPU: there is none for the setups' 1.1 core-seconds, so one of the two promises must give. Late video is only late, whereas a missed alert is lost, so I kept the floor.
A detect node in a session of its own still has that session niced as a whole.

## Detection elsewhere before less sampling

At 6,000 cameras, one machine had 50 to 64% stolen for 10 s and fell to one sample a second. Its alerts took up to 1.1 s, against a target of 0.5 s, while the other machines were half idle. Sending its frames to them first
would gain little, by reading: each frame already goes to the detect node that is expected to answer first, with only 5 ms in favor of the local one. What remains on the machine is to decode and send the frames,
and recording has the first claim on that CPU. I did not measure how many of its frames stayed local.

## With a planner that moves only the excess

On 16 CPUs of a shared host, after [that change](planner-settling.md#stolen-cpu-moving-only-the-excess) and the savings in recording's CPU of the same day, which I did not separate:

| scenario | `ea5f882d` | `02b0043e` |
| --- | --- | --- |
| `cpu-shortage.yaml`: worst lag with all machines short, and with a third; moves | 2.8, 2.4 s; none | 4.0, 2.1 s; none |
| `halls.yaml`: worst lag, frame age and first acknowledgement | 4.3, 2.99, 7.2 s | 3.6, 2.2, 6.4 s |
| `slow-cpu.yaml` (the second on 8 CPUs): lag of the later video, in its two faults | **7.2**, 2.9 s | 1.6, 4.1 s |

Each is one run. The program before the change failed `cpu-shortage.yaml` with 34 s of lag and 82 moves, but on 8 CPUs with 16% stolen, so that is no comparison. With 0.2 cores for 42 cameras, encoding the awaited segments first
gave 4.1 s against 6.7 s, in one pair of builds that also differ by other commits.

**`halls.yaml` with 270 cameras still fails,** with 21.7 s of lag and 4 missed intrusions. A survivor has 68 cameras on one core. Their calibrated encoding and floor need about 0.5 of it, and the other work about as much. The backlog grew to
9 s in 25 s. No camera moved until the hall had returned. Admission would not have refused that load, because the machines declare 5 cores.

**The hall of 24 machines with 3,000 cameras has no valid run of this version.** On all 32 CPUs, beside other work, the simulators fell up to 3.6 s behind, at worst when the paused hall resumed. The cameras that were still judged had at most 4.0 s of lag. There were 64 wrong gap
causes and 6 unproved joins, of which those that I read are from that second. On 16 CPUs the host was saturated.
