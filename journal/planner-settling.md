# A planner that settles

## Problem

At 6,000 cameras on virtual machines that had up to 3 of 5 cores stolen, the planner moved 156 cameras in 25 s without a fault. In the whole run it started 5,514 trials and made
2,486 moves that no dead owner required, a third of them to refill nodes that it had emptied. After a hall failed, it moved 815 of the hall's 2,128 cameras a second time.

Three things caused that. One threshold, 0.75 s, both started a trial and justified the move. One late camera that won moved all of its node's. And a node's share followed only its declared cores.

## The model

`planner/settling_test.go` adds stalls, machines of uneven speed, a reported wait for a CPU and slow takeovers to the fluid model. The old planner showed all three faults in it. Moves, by seed:

| case | before | after |
| --- | --- | --- |
| 1,500 cameras for 3 minutes; a tenth of the machines are slow and stall for up to 0.9 s | 1, 73, 178 | 1, 0, 1 |
| One of six machines has 85% of the CPU that it needs, for 5 minutes | 175, 155, 178; over 100 of them after the first minute | 17, 36, 24; at most 1 after the first minute |
| A third of the machines fail, about 515 cameras move, and a fifth of the successors need 4 s for a takeover | 631, 670, 669 | 518, 518, 550; no second move for lateness |

The trials in the first row did not change: 747 to 1,240. A trial costs a session's setup and a commit, and starting it later would lengthen the gap of a real failure, so I left them.
The slow machine's worst lag rose from 2.35 to 3.3 s, which is the price.

## Options

| option | result |
| --- | --- |
| A higher threshold for the trial | Rejected by arithmetic. A candidate must have a keyframe 3 s after a stall, and the trial already starts at up to 2 s. |
| The node reports its storage throughput while it is late, and the planner moves the excess | Not built. At the first decision the rate covers under 2 s, half of it from before the stall. |
| **A tolerance for each camera, spread by a hash of the camera and its owner** | Chosen. It is a proportional controller without state: the share of cameras that leave grows with the wait. |
| Tolerances of 2 to 3 s | The lag of a quarter of the nodes at 80% reached 5.4 s. Moved cameras' earlier video still has to pass their old owner. |
| **1.5 to 2.25 s** | 4.45 s in that case, against 4.4 s before. A successor waits 1.4 s for a stalled predecessor anyway. |
| A stored capacity that falls at each loss and rises slowly | Unnecessary. Refusing a refill above 1.5 times the median wait for a CPU has the same effect, and needs no probing. |
| A worse rank for slow nodes in a failover | Rejected by reasoning: among three nodes, noise would send every camera to one. The wait weights the choice instead. |

## What failed

- Testing only the late cameras of a failing node left 25 s of lag behind a slow uplink. Its queue is shared, so they become late one after another, and the last got its trial too late.
- Requiring a receive delay to last for 2 s of the *trial* still emptied nodes: a second short stall met an old trial. It is now 2 s of uninterrupted lateness.
- Excusing only failovers left second moves. Rebalancing had started 2 s after the failure, toward nodes whose takeovers were slow. Every move now has 10 s, and rebalancing waits until the takeovers are complete.
  A fixed pause of 10 s was worse: it put the moves of `chaos.yaml` into the start of an outage of control, and a camera between its fence and its seal has no writer until control returns.
  A node loses the excuse when its older cameras are late too, or when it cannot reach a running record node.

## The state table

`decideTrial` was one switch of nine cases over eleven conditions. It is now an observation, which gives one of seven states, and a table with a commit rule and a timeout for each
(`trial_state.go`). All 30 scenarios of the model kept their limits. The rules for nodes that report no sessions are gone. Control's tests had depended on them, so their fakes now report sessions.
Declared session limits and indirect probes, which would delete more, were not built.

## No tolerance behind a full uplink

With the tolerances, `slow-uplink.yaml` failed once in CI: the first camera moved 7 s after the fault, and two lagged 5.3 and 5.5 s. The fluid model had not shown it.
Eight runs at a time, on four CPUs each:

| planner | first move, s | worst lag, s |
| --- | --- | --- |
| `bb87e2b` | 2.0, 2.2, 2.6, 3.0 | 3.1, 3.2, 3.7, 4.2 |
| Tolerances of 1.5 to 2.25 s | 3.3, 4.1, 4.4 | 3.5, 3.9, 4.2 |
| Tolerances of 1 to 1.75 s | 1.9, 3.1, 3.4 | 3.2, 4.1, 4.8 |
| **None while the session reports a full uplink** | 1.9, 1.9, 2.2, 2.7, 3.1, 3.1 | 3.0, 3.2, 3.3, 3.3, 3.6, 4.1 |

My first guess, lower tolerances, moved cameras sooner and did not lower the lag. Presumably the cameras that stay keep the link full, and the backlog of those that left must pass it too.
So the node now reports that its uplink is the cause, and is then emptied as before. None of these runs reproduced the 7 s, so the fix is known only to restore the earlier release's times.
