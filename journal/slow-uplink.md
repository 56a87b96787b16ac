# Relieving a capture node with a slow uplink

The move rules in this entry have been replaced; see `planner.md`.

## Problem

On separate machines, a node that could not send its video reached 12.7 s of lag (`separate-machines.md`). The
`limit_uplink` fault reproduces that: `slow-uplink.yaml` reached 12.5 s.

## The bound

Video that only the slow node has must pass through its uplink. If the uplink carries a share c of the video, and
the successors take over T seconds after the slowdown, the lag reaches about T(1/c - 1) + 1 s. Analysis frames share the
uplink, so the scenario's "half" leaves about c = 0.4, and each second of T costs 1.5 s. T consists of detection,
the wait for a keyframe and the overlap. Fencing early and importing, the idea in `separate-machines.md`, sends
the same bytes, and repeats those in flight.

## Steps

Worst lag in seconds, one run each on 4 cores, mostly beside another run. Rows are cumulative. Rows 4 and 5 differ
only by unrelated commits and show the noise, so only the trend is reliable.

| | change | half | three quarters |
| --- | --- | --- | --- |
| 1 | A tenth of the cameras move every 2 s | 12.5 | 10.9 |
| 2 | Move at once what the measured throughput cannot carry | 8.2 | 8.0 |
| 3 | Weight each link's DRR by declared bitrate; equal shares left the deficit to the largest cameras | 7.7 | 6.2 |
| 4 | Do not fence an owner whose links still complete writes | 8.2 | 5.1 |
| 5 | The same | 10.6 | 6.3 |
| 6 | No third copies while three quarters of the links are blocked; that condition rarely held | 9.5 | 7.1 |
| 7 | Half of the links, remembered for 1 s; send nothing past the overlap; a smaller quantum; choose the shortest queues | 8.5 | 5.3 |
| 8 | Control acts on saturation, about 1 s before cameras lag | 7.1 | 3.9 |
| 9 | Keep 30% of the written bitrate; successive passes had moved every camera | 6.7 | 5.4 |
| 10 | End the last segment at the overlap | 5.4 | 3.4 |
| 11 | Publish watermarks to all members while saturated | 5.9 | 4.7 |
| 12 | Remove the choice of the shortest queues, which delayed second copies | 5.3 | 3.2 |
| 13 | Hedge again, without a burst: links that are congested separately need it (2.22 against 2.19 writes per acknowledgement in the simulation) | 5.8 | 3.7 |

With seed 2, row 1 had 12.9 and 9.0 s, and row 13 had 5.0 and 3.8 s. With seed 3, row 1 had 14.0 and 10.4 s; the run
of row 13 was stopped to free the machine.

Rows 1 (e9164a0) and 13 (bdae560) alternately on an idle 32-vCPU machine, with seeds 11, 12 and 13:

| | half | three quarters |
| --- | --- | --- |
| before | 14.8, 14.7, 13.4 | 9.2, 10.9, 9.2 |
| after | 5.4, 4.5, 5.3 | 3.1, 2.6, 2.9 |

"Half" still missed 5 s in four of five runs.

## Two bugs, and forwarding

A trace of each link every 100 ms showed two bugs in the detection:

- A node that was saturated but did not lag yet counted as a receiver. As the least loaded one, it got its own cameras
  back, so step 8 often moved nothing.
- A write of 512 KiB or more reset the link's blocked time when it left, although the next was waiting. Saturation was
  reported after 0.9 s in one run.

Worst lag in seconds with each change by itself, on 6 cores of a shared machine, seeds 42 and 43:

| change | half | three quarters | worst alert |
| --- | --- | --- | --- |
| None | 4.5, 4.6 | 2.8, 3.2 | 0.22 |
| The donor is no receiver | 4.1, 4.1 | 2.7, 3.0 | 0.22 |
| Blocked time spans consecutive writes | 4.4, 4.4 | 2.7, 2.8 | 0.22 |
| Sampling at 1 frame/s while saturated (not kept) | 4.1, 4.2 | 2.8, 3.3 | 0.97 |
| Forwarding: one copy crosses the uplink, which doubles c | 2.1, 3.0 | 1.8, 1.8 | 0.19 |
| **Both fixes and forwarding** | 2.6, 2.5 | 1.4, 1.4 | 0.21 |

I first hoped to avoid another write path, but both fixes with lower sampling still gave 4.4 and 5.0 s on a busy host.
Eighteen runs, three at a time on those cores, gave 4.2 to 9.3 s with or without the changes and decided nothing.

The second member reads the segment from the first, and then treats it as an ordinary write. The writer still gets both
confirmations itself, so fences, incarnations and seals are unchanged. A forward uses the query connection, because on the write
connection it would wait behind video.

Before (5d253b0) and after (d38f1f8), alternately on an idle 32-vCPU machine, with seeds 11, 12 and 13:

| | half | three quarters | `reconnect-storm.yaml`, seed 1 |
| --- | --- | --- | --- |
| before | 4.2, 5.02, 5.4 | 2.7, 2.5, 3.4 | 8.4 (the host withheld CPU), 2.4, 2.6 |
| after | 2.3, 2.5, 2.7 | 1.6, 1.4, 2.0 | 3.3, 2.6, 2.7 |

The storm caused no forward and no relief. The checks of forwarding's safety all passed:

- 5,000 simulated seeds with forwarding forced for 80% of the time. The simulation still detects all seven mutations.
- 25 faults of `chaos.yaml` with forwarding forced on, and 25 with the default.
- `slow-uplink.yaml` with two of four record nodes and one capture node at dfb58a1: 4.1 s. They reject a forward, and the writer falls back.

Control's two relief rules are now one function that sheds the largest cameras down to a target. The target still has
two cases, because nodes that share a bottleneck have no throughput of their own.

## Receivers

Runs with a slow uplink, drains and camera outages on [stalling nodes](owner-changes.md#many-moves-on-stalling-nodes) showed two
mistakes in the choice of receivers. Both fixes were measured together, in one run.

| trace | fix | before | after |
| --- | --- | --- | --- |
| A relieved node was the least utilized, so a drain refilled it 4 s later. | A drain or a failover avoids such nodes while another has headroom. | 5.3 s of lag and a missed intrusion | 2.7 s |
| After an outage of a quarter of the cameras no node was stable for 10 s, so the slow node had no receiver. | A node that alone is slow may shed to any uncongested node. | Relief 13 s after the limit | 5 s |

The lag of the second case was 4.2 s before and 4.9 s after, with stalls 2.5 times as long, so it shows no gain.

## Not done

- An uplink below half was not measured. By the bound above, 5 s is missed from about a quarter.
- A slow CPU has no fault; `segment-phases.md` measures it. It gets steps 2, 4 and 10, but neither the early signal nor weights.
- The fault delays writes in the process. Real socket buffers hide saturation until they are full.
- The throughput dips while the queues fill, so a node usually sheds 70% even when less would do.
