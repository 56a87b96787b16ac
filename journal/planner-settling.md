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

## Stolen CPU: moving only the excess

Three runs at 6,000 cameras still had 14, 82 and 44 moves in their first 80 s, where 8 are allowed. The tolerances above applied only until one camera passed 2.25 s, or was received late for 2 s. Then
the whole node was emptied, and refilled after 30 s. In the last of those runs:

- One machine with 57% stolen had waits of 2 to 3 s for 3 s, and lost all 42 cameras. Its lags above 5 s were the imports at those moves.
- The share of the *requested* CPU time that a host steals is steady for minutes, and hardly depends on the load: 60 to 75% on the six worst machines throughout, against a median of 13%. The wait for a CPU did not show it.
  A machine with 53% got 22 of the failed hall's cameras, like any other, and lost all 62 five seconds later. Another got standbys because it had been emptied.
- Over 100 moves were "relief" from machines that had shed for 15 s and kept every promise.

| option | verdict |
| --- | --- |
| Higher tolerances alone | They delay the emptying and do not make it smaller. |
| The node reports its throughput | Rejected again: variable bitrates hide a deficit of 15%. |
| **The growth of the delays is the measurement** | Chosen. A delay that grows by g seconds a second means that the node handles 1 - g of that camera. No new report is needed. It replaces the hashed tolerances and the state "evacuating". |
| Measure again every 2 s | Failed in the model: a node at 80% went from 40 cameras to 4. Its backlog needs 4 s to show a move's effect, so each measurement subtracted the same deficit again. The measurements of 5 s now all refer to the demand before the first move. It keeps 13. |
| Move at the first report above the tolerance | A starved node's reports are up to 1.4 s old, so the first after a burst shows its peak while it already catches up. In a trace, 40 cameras left just then. Two more heartbeats must confirm it. |
| Rebalance by stolen time | Rejected: machines with 70% stolen kept up with 40 cameras for minutes, and every change of the share would move some. Stolen time only keeps cameras *from* a machine. |
| Weight the failover by stolen time | Not enough by arithmetic: such a machine has 15% idle, and would still get 7 cameras. The time that it loses on its own cameras now counts as a queue. |
| Refill after 2 minutes without shedding | The model's slow machine was then refilled and relieved within its 5 minutes. It is 5 minutes. |

In the model, with 1,500 cameras for 5 minutes, of which 160 are on machines that lose 40% on average and up to 85% for 1 to 3 s:

| | before | after |
| --- | --- | --- |
| Moves, four seeds | 450, 432, 670, 537 | 136, 109, 155, 150 |
| Worst lag, s | 4.15 to 4.95 | 4.3 to 4.95 |
| A machine with 85% of what it needs: moves | 17, 36, 24, 35 | 17, 21, 13, 17 |
| Its worst lag, s | 3.05 to 3.3 | 3.8 to 4.05 |
| A link that fails for 3 s in every 8: moves | 89 | 1 |

The price is the lag of a steady small deficit, and such a machine keeps 45% of its cameras where 85% would fit: by the time of the move, the backlog needs 20% to drain.

**Equally starved machines.** A node that sheds has explained its late heartbeats. It is dead after 2.5 s at the earliest, which costs no video because its trials start as before. If most nodes shed, no trial can help, so
those start at 2.5 s and it is dead at 5 s. A node that sheds takes one trial at a time. That should also cover the 30 trials of [the shortage of CPU](cpu-shortage.md): in a similar run, single heartbeat gaps of 0.57 to 0.65 s started such sets.

**The import at a move.** A successor fenced at once if one poll of its predecessor had timed out, and otherwise 2.4 s after its own first keyframe. The predecessor's last segment then needs the successor's log, two
commits and two reads, so it is certain to be late, whereas the write might have completed. A missed poll no longer counts, and the wait is 2.9 s. Waiting also for a predecessor that stores nothing changed gap causes in the simulation, so I left that.

### What the run at 24,000 cameras then showed

- **I had caused 200 moves a minute.** Admission also avoided machines with stolen time. That varied, so rebalancing kept filling what had been left free. Admission now ignores it. Moves in the other direction never existed, so the effect was bounded, but it took minutes.
- One starved machine had 45 lags of 5 to 8.8 s. Its 40 trials ended during a timely moment and began again 1.3 s later, so the next delay was before the candidates' first keyframes. Trials now last until their owner has been timely for 5 s.
  Its silence of 1.9 s also came on top of a wait of 1.3 s, so that wait now shortens the 2.5 s.
- On one host, a former owner needed longer for its last segments than for those of the cameras that it kept. It deferred all encoding of a lost camera, and a deferred segment waits for a whole round of the encoder again, one at a time.
  I had suspected the importer's queries, which the profile does not show. The segments up to the successor's first keyframe are now encoded at once, with the highest weight.

In a later run with 100 cells, two machines with 64 and 70% stolen were declared dead after silences of 1.4 to 1.8 s, and at least one node had reported no shedding just before its stall. Over half stolen now delays the death as shedding does.
Their trials still start after 0.5 s, also at machines that are as starved, and probably made one cell's shortage worse. Delaying those too would lengthen a real failure's gap on such hosts from 2 to 4 s, so that is open.
