# Isolation scenarios

`docs/isolation.md` has the results. The gain of each mechanism by itself was not measured here: `--scheduler fifo` turns
off fair queuing, hedging and detector timeouts together. `slow-disk` and `stalled-feed` separate the recording side from
the analysis side.

## Changes to the scenarios

| change | why |
| --- | --- |
| `failover`: `detect-pause` starts at 19 s, not 20 s | Its window, with the 5 s after it, reached the unacknowledged second that the next entry's kill loses, so 3 frames were attributed to the pause. |
| `overload`: 5 of 7 detectors pause, not 3 of 5 | Two remain either way. With five, the cameras admitted during the fault exceeded the capacity afterwards, so recovery could not be measured. |
| All: `--encoder-slots=4` | That is the reference layout. Each local node had sized 21 slots for the whole machine, so a storm ran 50 setups at once. |
| `reconnect-storm`: 6 capture nodes, not 5 | 800 setups of 50 ms on two slots a node take 4 s on five nodes and 3.3 s on six. It is easier than the reference's 222 cameras a node, and it did not make the scenario pass. |
| `metro-local`: 2 fps, cost scale 0.002, 150 ms commits | At 5 fps and scale 0.01 the machine was saturated: 28.6 of 32 CPUs busy, and lag of 51 s. The first passing run also needed the checker's fixes. |

## The reconnect storm

| run | resume, max | lag, max | outcome |
| --- | --- | --- | --- |
| 21 slots a node, idle machine | 6.0 s | 3.4 s | The simulator was 574 ms late, and healthy cameras lost frames. |
| 4 slots, 820 MB/s disk, detection at full priority | 11.0 s | 30.9 s | CPU and disk both saturated. |
| PLAY before the setup, 600 cameras, otherwise the same | 2.1 s | 8.5 s | Disk saturated. Critical cameras swapped owner and standby every few seconds, and one lost 130 frames. |
| The same with 1,000 cameras of 1 Mbit/s | 2.2 s | 6.9 s | Simulator 346 ms late. fifo was no worse: 2.0 s and 5.0 s. |
| The same with detection at its default lower priority | 2.5 s | 4.0 s | No violation. Simulator 478 ms late, frame age 2.8 s. |

Sending PLAY at once and making the segments wait for the setup turns lost frames into lag. Detection ran at full priority
by mistake: `--detect-nice 0` was set when the flag was an absolute value, and it had since become an increment.

## Reads on hard disks

With 20 s of retention, volumes close every few seconds, and each read of a closed volume also read its index block.
Keeping newly indexed entries in the block cache, and raising that from 256 to 2,048 blocks, cut `noisy-readers`' unverified
segments from 13,496 to 764 and its failed playbacks from 577 to 64 (one run each). Demand still exceeds 150 IOPS.

## Defects that the scenarios found

- A frame with a lost fragment before its first slice was recorded as whole.
- `expired` covered a camera outage that followed the last expired segment.
- A camera that sent bytes but no complete frame had no open gap for 10 s.
- An open gap disappeared between a successor's first frame and its first acknowledgement.
- Cameras that returned or hung during a reachability probe made their owner look isolated.

## Void runs

One 200-fault chaos run, four of 50 faults and a 30-minute soak shared their machine with load tests, and all were invalid
because the simulator fell 1.2 to 2.7 s behind. Most of their violations coincide with those tests. One that does not: with
seed 13 and 40 light cameras, a critical camera had 7 s of lag while its owner was partially partitioned from storage.

## Earlier results

Both machines are 32-vCPU AMD EPYC VMs that also run the simulator and the checker. Machine A was idle and ran commit
`3e48d52`, with the default number of encoder slots. Machine B ran `91e632f` with `--detect-nice 0` beside light other
work, and its disk writes 820 MB/s, which 600 cameras nearly saturate. Each row is one run.

| scenario | machine | scheduler | onset to alert, p99 and max | recording lag | frame age | promises |
| --- | --- | --- | --- | --- | --- | --- |
| targets | | | 0.4, 1 s | 2 s | 1 s | |
| `combined` | B | drr | 0.27, 0.47 s | 2.09 s | 0.67 s | hold |
| | B | fifo | 1.9, 19.9 s | 28.4 s | 35.1 s | fail; 74 intrusions missed |
| | A | drr | 0.21, 0.24 s | 1.54 s | 0.39 s | see the note |
| | A | fifo | 2.4, 19.8 s | 25.2 s | 21.2 s | fail, and invalid; 68 missed |
| `slow-disk` | A | drr | 0.22, 0.24 s | 1.84 s | 0.30 s | hold |
| | A | fifo | 0.23, 0.49 s | 20.8 s | 0.62 s | fail |
| | B | drr | 0.22, 0.26 s | 6.35 s | 0.36 s | fail, and invalid |
| `stalled-feed` | A | drr | 0.21, 0.26 s | 1.65 s | 0.34 s | see the note |
| | A | fifo | 2.7, 16.1 s | 1.51 s | 17.2 s | fail; 46 missed |
| | B | drr | 0.31, 0.41 s | 5.20 s | 0.55 s | fail on one camera |
| `overload` | A | drr | 0.81, 1.09 s | 1.31 s | 1.27 s | hold |
| | A | fifo | 0.82, 30.2 s | 1.34 s | 30.3 s | fail; 111 missed |
| | B | drr | 0.87, 1.00 s | 2.26 s | 1.25 s | hold |
| `noisy-cameras` | B | drr | 0.28, 0.62 s | 4.43 s | 0.80 s | hold |
| `noisy-readers` | B | drr | 0.24, 0.31 s | 1.98 s | 0.39 s | fail, and invalid |
| | A | fifo | 0.54, 0.74 s | 39.7 s | 1.13 s | fail, and invalid |
| `reconnect-storm` | A | drr | 1.25, 1.77 s | 3.42 s | 21.5 s | fail, and invalid |
| | A | fifo | 2.0, 2.7 s | 11.0 s | 23.9 s | fail, and invalid |
| | B | drr | 0.71, 0.84 s | 30.9 s | 2.13 s | fail, and invalid |

Note: the only violations of those two runs were 2 and 9 segments that were never listed, from the moment at which feeds
froze. A frozen camera's last frame arrives after its retention has ended, and the checker counts such segments as
`late_segments`.

## `metro-local` restored

The reduction came after a failure, and the audit rejected it, so the scenario has its 5 fps workload again and
fails. The reduced run had recorded all cameras in 6.0 s, with alerts within 0.58 s, a failover gap of 3.5 s and
2.1 s of lag under the slow disk.
