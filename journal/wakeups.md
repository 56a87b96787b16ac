# Wakeups on the recording path

**Problem.** After encrypting once, context switches were 24% of the profile, more than encryption. The Go runtime's
monitor thread alone took 14%: it sleeps for 20 µs plus the timer slack while any goroutine runs, and a timer is expensive
in a virtual machine.

Each row changes one thing in commit `9cb0594`: `faircam compare --recorders faircam --cameras 300 --warm-up 4s --duration
5s`, three alternating rounds on a 32-vCPU AMD EPYC VM. Other tenants disturbed the second round badly and the third
somewhat, so differences under 10% are not resolved.

| version | cameras per core, each run | decision |
| --- | --- | --- |
| As committed | 387, 342, 363 | |
| Timer slack of 50 µs instead of 500 µs | 345, 317, 295 | The slack gains 8 to 23% |
| Eight read phases per process instead of one | 353, 378, 308 | One phase; it won two rounds of three |
| Reads every 197 ms instead of 97 ms | 369, 391, 323 | No gain, and 100 ms more lag |

- A slack of 1 ms gave 255 against 241 for 250 µs and 218 for 50 µs (one run each, busy machine). The monitor also takes
  processors back from blocking disk calls, so a 2-core node with many disks would pay for a long slack. Hence 500 µs.
- The slack would probably help MediaMTX too. It was not given one.
- The goal of a profile that is mostly copies, checksums and encryption was not reached: they are about 43%, and wakeups
  still 22% at 100 cameras. Untried: batching the two watermark announcements that follow each segment, aligning the 20, 50
  and 100 ms timers of a capture node with its read tick, and encrypting outside the sender's mutex.

## Scenario runs with these changes

`failover.yaml --cameras 30` ran four times, at load averages of 100 to 660.

| run | outcome |
| --- | --- |
| 1 | A critical camera lost 23 frames when the leader's machine was killed. It did not recur after the standby change in `5eda5dc`. |
| 2 | Invalid: etcd and all recording stalled for 45 s, and a separate cluster failed at about the same time. |
| 3 | Passed, with a worst lag of 1,365 ms. This is the committed code. |
| 4, with `TCP_NOTSENT_LOWAT` added | A lag of 9.8 s. A separate cluster without any fault stalled in the same tenth of a second. |

## The benchmark's own faults

- Default MediaMTX lost frames of the busy cameras. Their keyframes had more packets than its queue of 512; with smaller
  keyframes the loss stopped.
- Verification first began 2 s after the measurement, and failed 6 of 9 faircam runs at 1,000 cameras on their last
  frames. It now waits up to 10 s for acknowledgements. The next series was 2 s shorter and on another VM, and needed no
  more than 2 s, so it does not prove that those frames were only late.

## At low bitrate

800 cameras of `design-limit.yaml` on 20 converged machines with `GOMAXPROCS=1`, on 10 cores. The figures are per process, from one run each.

| version | capture: cores, context switches/s | record | detect |
| --- | --- | --- | --- |
| `cff4a10` | 0.126, 1,932 | 0.062, 882 | 0.053, 886 |
| Raw system calls on sockets | 0.115, 1,062 | 0.059, 537 | 0.047, 528 |
| And the 16 ms tick, on 48 machines and 20 cores | 0.088, 1,211 | 0.046, 538 | 0.036, 455 |

- An ordinary system call after an idle period wakes the runtime's monitor thread, which then polls. A non-blocking socket does not need it, so `base/rawsocket`
  bypasses the scheduler. Race builds do not, because the detector orders a write and its read only through the ordinary calls.
- Sampled frames were read on 4 ms ticks, and each tick is a wakeup, a request and a reply. A node now has at most 62 ticks a second for each core. That delays
  an alert by up to 12 ms more on one core, and not at all from four. A long tick for every node was rejected, because it would add that to the main number.
- **The last row is no controlled comparison.** Record nodes, which the tick does not affect, also fell by 22%, so most of its gain is the set-up. The writes of a
  detect node fell from 193 to 160 a second, less than I had expected.

At 4 Mbit/s these changes gain nothing that three alternating rounds resolve. With 300 cameras on 10 cores of a busy host, cameras per core were 332, 372 and 373
at the first release, 268, 267 and 331 at `cff4a10`, and 278, 286 and 325 at `7f33d43`. The rest of the loss since the release was not profiled.

**The raw system calls of `4dcfe8e` were removed again.** They may stay only if they gain 5% between separate machines and the race tests run them.
Their gain of 5 to 11% at low bitrate is from single runs on one host, and race builds cannot use them.
