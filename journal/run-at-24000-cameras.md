# One cluster with 24,000 cameras

## The question, written before the run

Does one cluster of 592 real converged machines keep P1 to P5 at 24,000 cameras, through the three named failures and the loss of two machines, the leader and a rack? If not, what breaks first?

One host cannot say. [Emulated machines](control-at-scale.md) load only the control plane, and 32 cores barely verify 6,000 cameras. A rehearsal with 16 machines and 640 cameras took 0.16 cores a machine,
2.4 millicores a camera for the checker with its gateways, and 0.6 for the simulators: 170 cores at full size, before the kernel's and the tunnels' work for half a million packets a second.

The smallest set-up that answers it puts eight machines, each its own process with its own directory, on each of 74 hosts of 4 cores. With control, gateways, checkers and simulators that is 131 hosts and 560 cores.

## The run

`eef9548f`, once, with a new seed; 85 core-hours. The round trip was 2 ms, through user-space tunnels. **It is the first valid run at this size, and it fails.** It verified 24.3 million frames and 40,206 intrusions,
and all cameras were admitted in 10.3 s. I made two mistakes:

- **The hosts were too small.** I sized them from the processes' own CPU. With the kernel and the tunnels, the mean host was 68% busy and 9% stolen, and about ten of the 74 saturated. Their machines
  were declared down and up again for minutes. Six hosts own half of the late cameras.
- **My script stopped all three control nodes instead of the leader,** for 15 s: it looked for the leader's metric, and found the metric's help text. So the run tested an outage of control, and no election.

| violation | count |
| --- | --- |
| `recording_lag`, up to 53 s | 2,437 |
| `frame_age` | 345 |
| `alert_not_stored`, all from 2 s of the run | 229 |
| `false_gap`, of 1 ms at a move | 55 |
| `frames_lost` | 45 |
| `duplicate_alert`, `late_alert`, `missed_intrusion` | 33, 6, 2 |
| `wrong_gap_cause`, `unproved_join`, `memory_growth` | 5, 1, 1 |

## Where the time goes

In ms, as in [the run at 6,000](second-run-at-6000-cameras.md). A camera sends 5 frames/s, so every frame is a sample and a segment ends 200 ms after its last frame.

| phase | median | slowest 1% | limit | half of the machines | 90% | last |
| --- | --- | --- | --- | --- | --- | --- |
| Onset to alert at the last console | 63 | 1,286 | 2 | 701 | 1,545 | 10,242 |
| A segment's end to its acknowledgement at a client | 384 | 1,069 | 215 | 883 | 2,342 | 38,707 |
| A failure to the first frame | 1,997 | 3,059 | 2,000 | 2,230 | 2,601 | |
| A failure to the first acknowledgement | 5,222 | 14,746 | 3,200 | 5,559 | 7,098 | |

The median machine ran 0.18 cores, while 1.6 more of its threads waited for a CPU, and its disk was in a commit 22% of the time. So the machines mostly **waited for their host's CPUs**. The three control nodes together used 2.2 cores of 24.
A single machine's failover left a gap of 2.0 s, and the rack's up to 5.8 s.

## What does not come from the hosts' size

- The five members of the event group used 0.65 cores instead of 0.2, and up to 1,150 MiB instead of 280.
- One camera on such a machine had no analysis for 86 s after its outage, and missed an intrusion.
- Machines that are slow for minutes are refilled and emptied repeatedly.
