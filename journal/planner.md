# One planner

## Problem

Control had 14 rules that moved cameras, in about 1,000 lines with 25 durations. Each diagnosed one cause from counts in
the heartbeat, and each was added for one failing scenario. The next fault still broke a promise:

| fault | result with the rules |
| --- | --- |
| One of 15 converged machines gets 100 Mbit/s for 25 s | 43.7 s of lag, 35 losses of frames, 30 gaps that blamed the camera |
| One of 3 capture nodes shares a core with busy loops | 8 to 23 s of lag, lost frames, a missed intrusion |
| One capture node restarts every 65 s, among 6,000 cameras | 31,000 epochs an hour |

The guard against a shared fault existed in five forms, and an operator could not tell why a camera had moved.

## Options

All were tried in a fluid model of 6,000 cameras, with 26 scenarios on two layouts.

1. **Fixed thresholds, and a capacity that falls multiplicatively while a node is late.** Rejected. With every disk slow,
   every node was late, the capacities fell to 4% of the load, and a crash then left a gap of 26 s. With one budget for all
   moves, 800 offline cameras delayed a failover to 6 s. Late heartbeats alone caused 5,000 moves. None of nine settings
   met every target.
2. **Compare each node with its peers, and test a move before making it (chosen).** A shared fault shifts the median and
   moves nothing. A wrong suspicion costs a second session for 3 s and no epoch. Nothing has to know the cause.

Forwarding the second copy stays: it halves the time to empty a slow node, from 17.5 to 9 s. Segments that end at
keyframes take the failover gap from 2.8 to 2.0 s. Congested stations lose about 15% more video than with no planner,
because a trial takes a share of their uplink.

## From the model to the product

`Plan` was first run inside that model, beside the model's own planner. Worst of three seeds, dedicated layout:

| scenario | the model's planner | first version | now |
| --- | --- | --- | --- |
| a node dies: gap | 2.0 s | 2.0 s | |
| a link of 100 Mbit/s: gap, and lag of the earlier video | 1.9, 9.0 s | 1.9, 9.1 s | |
| noisy heartbeats: moves | 0 | 328 | 0 |
| the leader hears 40% of the nodes: moves | 0 | 41 | 0 |
| a quarter of the nodes at 80%: gap, lag | 0, 4.4 s | 2.3, 10.5 s | 0, 4.4 s |

- Rebalancing counted the load that trials had reserved, so trials that were about to lose looked like an imbalance. It now
  projects only its own trials.
- Heartbeat gaps were sampled once per plan. Heartbeats that arrive in a burst then hid the gap before them.
- I had capped an evacuation at 75% of a receiver's capacity, as the old rules did. With a quarter of the nodes slow the rest
  need 84%. A node above 75% is now a second choice.
- A slow node that had been declared dead came back empty and healthy, and took 273 cameras from the other slow nodes. A node
  that lost its heartbeats without a restart is now a second choice too.

The model's limit in Mbit/s, which grows at a fixed rate, is not needed. A node is either being refilled, one camera at a
time, or it is not. One difference remains: while a node that is still slow is refilled, the model's planner lost no video
in six seeds and this one lost 0.4 s of one run's 6,000 cameras.

## What the model lacked

`planner/simulation_test.go` adds two and three nodes, racks, standbys, drains and redial delays.

| case | first result | mechanism |
| --- | --- | --- |
| Two or three nodes, one dies | 3 s of gap: ten trials per slot covered half of the cameras | The nodes of the one most silent failure domain have no trial budget. A queued setup delays video; an unopened session loses it. 2 s. |
| A rack dies | 3 s: trials went to the rack's other nodes, whose heartbeats were 200 ms younger | That domain is the last choice, and it is left out of the 90th percentile of gaps. 2 s. |
| A camera returns | by reasoning: the candidate can connect 600 ms before the owner redials, and would win | The owner must still be late 750 ms after the candidate has received the camera. I first applied that only to a disconnected owner; real runs then blamed the cluster for frozen cameras, whose owners were connected. |
| A node has three cameras, two offline | by reasoning: it is failing for ever | A camera that a candidate cannot receive either does not count against its owner. Timely cameras move only after a late one has won. |
| A cold start | the first node got every camera | When a node returns while all are dead, the others get 5 s. |
| A cluster-wide shutdown | the last node to report got every camera | No trial ends within 500 ms. |
| A node restarts every 65 s | one failover and one refill each time | The refill waits 30 s, doubling up to an hour. 14 restarts cost at most five moves per camera of that node. |

A new leader knows no heartbeat gaps. In one of eight seeds with noisy heartbeats it declared a node dead in its first
3 s, which moved 36 cameras and lost no video. A cautious start would add 1 to 4 s to the gap when a capture node dies
with the leader, so it has none.

## Cost

`go test -bench DesignLimit ./internal/role/control/planner`, 24,000 cameras on 600 capture nodes: an idle plan takes
0.5 ms, placing every camera 1.7 s, and a plan for 200 dead nodes 0.4 s.

## Runs

`scenarios/slow-machines.yaml`, seed 2401, on 30 VMs: 600 cameras on 15 converged machines with 5 cores, reference costs, BBR.
One run. It showed no violation of a promise, but it is formally invalid: the injected partition blocked the reply to its
own request, so its end was not confirmed. The entry now cuts only the traffic to record nodes, and has not been run again.

| fault | gap | lag of its cameras from 3 s later | earlier video stored after | other cameras' lag |
| --- | --- | --- | --- | --- |
| link of 100 Mbit/s for 25 s | 1.5 s | 1.5 s | **21.3 s** | 1.7 s |
| a fifth of a core for 20 s | 0 | 1.4 s | **22.9 s** | 3.1 s |
| two stations at 90% | | | | 1.3 s |
| 400 ms fsyncs everywhere, 80 feeds a disk | | | | 2.2 s |
| a capture node cannot send (RSS up 81 MiB) | 2.0 s | | | 1.5 s |
| a machine dies | 2.03 s | | | 1.3 s |

The worst alert took 249 ms. The largest growth of a process was 288 MiB, against a target of 128.

**The earlier video misses its 15 s.** The cameras move within 2.5 s, but the slow node's imports take about 20 s. One cause
was found: a slow node received its move and the seal as one deletion from its view, so it kept its sessions and asked
control about each. The camera now stays in its view. The figures above include that fix, so the rest is in the import
itself, which runs eight cameras at a time and reads both neighbours of each gap. That was not profiled.

On single VMs with 5 cores:

- `slow-uplink.yaml` fails P4 on one camera, at 5.6 s. The node sent 85 of its 170 Mbit/s, and counted as failing only after
  4.5 s; until then its cameras left three per slot.
- `slow-fsync.yaml` (150 feeds a disk) reached 19 s of lag with 4.2 cores busy. On a larger host it held 2.4 s.
- `reconnect-storm.yaml` at 60 cameras blamed the cluster for one camera's outage, on a VM that was short of CPU.

An overloaded host showed one more fault. After a storage outage the nodes worked off their backlogs at different rates, the
last looked late beside the others, and its evacuation made the next one late. The median wait now counts for 5 to 10 s.

## Why a slow machine's earlier video was late

Traced by logging each step of each import and the link's byte counters. Each row adds to those above. They are single runs of
`slow-link.yaml` cut to 36 s, and one version varies by 5 s, so only the traces show what each change removed.

| change | what the trace had shown | earlier video, s |
| --- | --- | --- |
| 8 imports at a time | | 20.9 |
| 64 | | 20.7 |
| No read of the neighbors until the session has reached the gap's end | Reads competed with the late sessions, and timed out after 10 s | 17.6 |
| Imports may forward; a slow attempt does not lengthen the retry delay | Forwarding stayed suspended from the congestion, so this gained nothing | 19.2, 20.5 |
| An import's reads are not hedged | by reasoning: on a slow link every read passes the 100 ms after which it is sent twice | 19.3 |
| A session that has been late for 5 s closes once the node has no role | The node had been declared dead and never saw its move, so its sessions filled the link until 10 s | 16.6 |
| Every import forwards | The link still carried 67 MB for about 28 MB, since all peers looked slow | 19.5, 14.7 |
| A node without cameras neither hedges nor probes, and has 16 transfers | The inbound link stayed full, although the node had no session | 19.4, 18.9, 18.1 |
| A probe of a graylisted record node waits ten times the last latency | | 16.6, 13.1 |

The import itself now takes 4 to 5 s. The rest is the time until the node hears, through its full link, that it has lost its cameras:
4 to 9 s. It cannot close its sessions on its own, because that silence looks like an outage of control. The emulated queue holds 1,000
packets of up to 64 KiB, which is deeper than a switch port's.

With a fifth of a core, 75% of the CPU went to the encoder, mostly for video that the successor had. A former owner now encodes only what it
imports: 16.5 s before, 9.8 and 9.1 s after. With 59 cameras on that node it is still 16.3 s.

The shipped scenarios afterwards, on 10 cores of one host, every run:

| scenario | result |
| --- | --- |
| `slow-link.yaml` | Earlier video after 14.2 and **17.5 s**, and 12.9 s with seed 9123. RSS up 61 MiB at most. |
| `slow-cpu.yaml` | One run met every target. In the other, later video lagged **5.09 s**: the cameras moved 3.3 s after the fault. A critical camera also alerted **twice** before any move, probably from a slow standby. |
| `cannot-send.yaml`, `station-uplink.yaml`, `slow-disk.yaml` at 240 cameras | Every target. |
| `slow-uplink.yaml` | A false gap of 1 ms; then a pass, once writers reported the keyframe after unacknowledged segments. |

## Moves that cannot help

- An empty node was refilled during a storage outage, because it had no wait of its own. Each move added an import. A camera that has waited
  for more than 3 s is no longer rebalanced.
- With two record nodes down, healthy capture nodes were evacuated. A trial tests reception and not storage, and the successor could not
  even seal. A wait no longer counts while the members that are down, or that most capture nodes cannot reach, prevent a write or a seal.

## Why a starved node learned of its moves late

On separate machines, a converged machine with a fifth of a core stored its earlier video only after the slowdown. Logging each view update showed why. Every
session of a starved node is runnable, so each wakeup of the control client or the supervisor waits for a round of all of them, and an update takes many wakeups.
The view arrived 11 s late, and the supervisor applied it 8 s after that. Meanwhile the node received, encoded and spooled video that its successors had.

Go has no priorities, so sessions and encoder now wait while the supervisor's tick is more than 250 ms old, for at most 1.5 s. The three processes of one machine,
with about 38 cameras, share 0.17 cores. Each row is one run.

| version | cores | pipelines learn of the move after | earlier video | RSS growth |
| --- | --- | --- | --- | --- |
| Before, 5 machines | reserved | about 12 s, by the profile | 15.9 s | 102 MiB |
| Before, 4 machines | overloaded | 21 s | 21.0 s | 195 MiB |
| Sessions wait | overloaded | 4 s | 10.9 s | 46 MiB |
| Sessions wait | reserved | 11 s | 14.7 s | 99 MiB |
| The encoder waits too | reserved | 3 s | 6.2 s | 57 MiB |

The third run failed P3, while every camera's frame age was up to 2.6 s on that host. In the fourth, a change of the control route restarted the watch twice. A slow
node can still change its route. Keeping it longer was rejected, because a healthy node could then miss a new leader and be declared dead.

`slow-cpu.yaml` then met every target with seeds 1 and 2702: earlier video after 4.5 to 9.5 s, and later video within 2.5 s.

**`slow-link.yaml` still misses**, with 15.8 s in one run. The node was heard again 8 s after the fault, once its sessions had received what the successors lack.
By arithmetic, reading both neighbors of 40 gaps then takes 3 s of its link and sending the video 4 s. Only a join that needs no whole segments would shorten that.
`probePauseFactor` stays, because the wait for the supervisor does nothing for a link.

## The record node beside a starved capture node

On VMs, a converged machine with 0.2 cores needed 23 s for its earlier video while its record node wrote 40 MB/s. Writers graylist a node only above 400 ms, so one
that answers sooner keeps its load, and the CPU for it. The planner now names one such machine in its heartbeat replies, while its evacuated capture node reports unstored
video and for 15 s more. Writers make that record node their last choice and send it no probes.

All three processes of one machine share the limit. Each figure is one run on 10 cores of a shared host.

| layout | limit | earlier video before | after | RSS growth before, after |
| --- | --- | --- | --- | --- |
| 4 machines, 160 cameras | 0.2 cores | 7.0 s | | 55 MiB |
| the same, unpinned, with a quota for each 100 ms | 0.2 cores | 13.4 s | | 80 MiB |
| 4 machines, 160 cameras | 0.1 cores | 16.4, 19.9 s | 16.3 s | 93, 83; 75 MiB |
| 4 converged and 3 capture machines, 280 cameras: 70 MB/s a record node | 0.2 cores | 17.6 s | 6.9, 8.8 s | 92; 66, 65 MiB |

The last row overstates the gain: the node was declared dead in the first run and learned of its moves 3 s later. The record node's share fell only from about 0.06 to 0.04 cores,
because it still serves reads. Neither 23 s nor 165 MiB was reproduced, and the VM run has not been repeated. Half of the capture node's CPU is the encoder's, mostly for video that only it has.
Later video missed its 5 s in two of these runs, one of each version, with 9.8 and 5.4 s. Probably a successor's first keyframe came more than 3 s after the slowdown, so an import had to store the rest.

A lower priority for the record process was rejected by reasoning, because it has no effect under a quota that spans several cores.
`slow-link.yaml` afterwards stored its earlier video after 12.3 and 11.7 s, with seeds 3001 and 3002. It was not run without the change.
