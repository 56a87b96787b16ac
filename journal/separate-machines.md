# Runs on separate machines

## Problem

Measure `metro.yaml` at 600 and 6,000 cameras. The machines are shared VMs whose traffic passes through
user-space tunnels. Their speed differs by a factor of five and changes from minute to minute.

## Every run

| run | cameras | capture machines | outcome |
| --- | --- | --- | --- |
| 1 | 600 | 3 x 6 cores | `init` failed with a host name as the address. Then admission refused camera 526, because the encoder's headroom was counted twice. |
| 2 | 600 | 3 x 6 | Failed: alerts up to 27 s, lag up to 32 s, 32 silent holes, 393 wrong timestamps. Three simulator machines at 1 Gbit/s each had up to 66,000 TCP timeouts. See `camera-congestion.md`. |
| 3, 4 | 600 | 3 x 6 | Eight simulator machines. The first missed its start time; the second failed with 28 s of lag. One capture machine could send only 1.9 Gbit/s. Control evacuated it, overloaded the next, and went on until one node had 596 cameras. |
| 5 | 600, 45 s | 3 x 6, one replaced | The replacement was as slow. One camera lost 16 frames and one had a frame age of 4.0 s. |
| 6 | 6,000 | 27 x 6, the fastest of 40 | Never reached its timeline. Twenty machines held 1.2 to 1.6 s of lag. Seven sent 1.2 to 2.1 Gbit/s, where 1.8 is needed, and fell a minute behind. All cameras were analyzed at 5 frames/s. |
| 7 | 6,000, 170 s | 54 | Started in 8 s. One machine lagged by 16 s. No report: the checker kept reading expired segments, and the machines were released before that was understood. |
| 8 | 600 | 6 x 4 | Passed. |
| 9 | 6,000 | 54 x 5 | Missed its start time. Relief worked on two slow machines, which settled at 60 and 66 cameras. A third, with 52% CPU steal, was still 26 s behind with 24. |
| 10 | 6,000 | 49 of 54 | Alerts within 450 ms, lag 12.7 s. Invalid: 29 shards' results were still being decoded after 80 s, because the streaming CBOR decoder is quadratic. That, not the expired segments alone, probably explains run 7. |
| 11 | 3,000 | 49 of 54 | Every target met, and one violation: 6.7 s of lag on one camera. Results merged in 4 s. Three machines kept the previous build. Run at half size because only one more run was possible. |
| 12 | 600 | 6 x 4 | `e0b97f5`, seed 12. Passed, with every target but the cold start: 15.6 s against 8.5 s in run 8. No log shows an error. One setup slot for 100 cameras explains 5 to 10 s. The rest may be the allocation under the sender's mutex that `3d9b8fc` removed. |
| 13 | 2,000 | 20 x 5 | `fac72d1`, seed 13, with no machine drained or chosen by speed. Passed, and started in 7.4 s with as many cameras a setup slot. Alert p99 (474 ms) and lag (2.08 s) missed their targets. Neither follows the faults: both were worse in the steady phase (819 ms, 2.23 s). The first receipt of an alert took at most 74 ms, so the delay is in the fan-out to the slowest consumer, on checker machines that had 4 cores instead of 6. The size was the largest that the remaining machine time allowed. |

## What changed because of them

- Evacuation needs 90% of a node's cameras stalled and stays within one machine's slack.
- A node that lags sheds a tenth of its cameras at a time. It reacts too late to hold 5 s when a machine
  loses half of its bandwidth, because a handover waits for the old owner's backlog. Fencing at once and
  importing the backlog would bound the lag of new frames only; it was not built. `slow-uplink.md` continues this.
- Wrong guesses: that the 2-core record machines were the limit in run 6 (their median was half idle),
  and that a 2.5 s throughput test picks good capture machines (two of the seven slow ones had measured
  over 5 Gbit/s).

## The lag of 6.7 s in run 11

It was not traced, and its logs are gone. Local runs later produced lags of 6.2 to 6.9 s on single cameras
(`partial-partitions.md`): a successor fenced an owner that had not answered within 300 ms, and the checker saw the owner's
import only at its next listing. A slow VM that sheds a camera can do the same, so this is the likely cause. It is fixed.
