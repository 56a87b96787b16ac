# Partial partitions

The move rules in this entry have been replaced; see `planner.md`.

## Problem

`chaos.yaml --cameras 36 --chaos-count 25 --seed 347` had one lag of 6.3 s under `partition-partial`, which cuts one
machine from a random half of the other nodes. Its logs were gone. A seed does not fix the control leader: one rerun
became invalid on a port collision, but logged a false failover in that fault, and a rerun of the first 8 faults passed.

`leader-faults.yaml` therefore aims every fault at the leader's machine. With `chaos.yaml`, such a partial partition
occurs about once in 150 faults.

## Causes

| evidence | mechanism | fix |
| --- | --- | --- |
| A healthy capture node was declared down 1.0 s into the fault and up 270 ms later. | It was cut from the leader, and its next control node was cut from the leader too. Trying them in turn took 250 + 400 + 400 ms. | A retry goes to all control nodes at once: 650 ms. |
| A camera moved to the cut machine and lagged 11.0 s. | The successor fenced the members that it reached. One fence stops the old owner, and a seal needs three. | No fence until enough members have answered a query. |
| Five lags of 5.7 to 6.9 s; the four that were examined came with a move, three of them onto the cut machine. | Inferred: the successor could not poll the healthy owner and fenced it after 300 ms. The owner imported the gap, an import had no segment event, and the checker lists every 5 s. | The successor gives an owner that control still hears 2 s. Imports now have events too. |
| A critical camera showed a lag of 4.9 s and a frame age of 4.4 s, and nothing moved. | Its machine reached control and storage but neither other gateway, so no gateway could relay its live events. | Record nodes relay too. A node that reaches none of them loses its cameras anyway. |
| From the code | Cameras with fewer than two reachable members moved at 5% every 5 s, and not at all once the connections had timed out. | Heartbeats name unreachable record nodes, and those cameras move at once. |
| From the code | With most links silent, the median delay rose with them, so graylisting waited for its 3 s limit. | Silent links are left out of the median. |
| A frame age of 2.7 s on a healthy machine, on saturated cores | Probably: two slow detectors were suspended, and the last usable one, which is never suspended, was partitioned. | An idle detector resumes when the last usable one is three times slower. |

Either the second or the third row can explain the original 6.3 s.

Not built: following a silent owner's watermark through the record nodes, which is exact but costs a query of every member
for each poll; and moving cameras off a node that reaches no gateway, which would interrupt recording that works.

The query before the fence shifted the simulation's seeds, and no seed up to 200 detected the removal of fence relearning
any more. Only 6 of 600 seeds did. A further fault, in which all record nodes restart without control, raises that to 59.

## Worst lag of each fault

From the timeouts. The oldest unacknowledged frame is up to 1.2 s old when a fault starts.

| fault | camera | steps after those 1.2 s | total |
| --- | --- | --- | --- |
| Record machine pauses or is cut off | any | hedge 0.3 s, or graylist 0.45 s | 1.7 s |
| Owner is killed, paused or cut off | critical | suspicion 1.1 s, takeover 0.3 s | 2.6 s |
| Owner receives nothing, or loses its record nodes | critical | standby's report 1.55 s, takeover 0.3 s | 3.1 s |
| Either, with the control leader | critical | election up to 2.0 s, heartbeat and watch 0.2 s, takeover 0.3 s | 3.7 s |
| Partial partition of another machine | any | as the first row; a handover waits while the old owner writes | 1.7 s |

A split vote adds another election timeout of up to 1.8 s and can exceed 5 s. It needs both followers to time out within
one round trip and fsync of each other.

## Runs

On 4 cores, two or three at a time. "Partial" is `leader-faults.yaml` with only its partial partitions. "Light" is
`chaos.yaml` with 24 cameras of 0.7 Mbit/s, 30% critical, at cost scale 0.1; "any machine" is that with only kills and
partial partitions, from 50% and 70% of the nodes.

| code | scenario, seed | faults | worst lag | violations |
| --- | --- | --- | --- | --- |
| 717eac7 | partial, 11 | 8 | 2.9 s | 0 |
| | `leader-faults`, 12 | 10 | 11.0 s | 1 |
| first two fixes, and the median | `leader-faults`, 12 | 22 | 6.2 s | 3 |
| | partial, 13 | 20 | 6.9 s | 3 |
| all but the detector fix | `leader-faults`, 12 | 20 | 3.0 s | 0 |
| | partial, 13 | 20 | 2.8 s | 0 |
| | light, 501 | 25 | 3.0 s | 0 |
| | any machine, 502 and 503 | 50 | 3.2 s | 0 |

The unchanged `chaos.yaml` with `--cameras 36`, after all fixes:

| seeds | machine | faults | worst lag | worst frame age | failed runs |
| --- | --- | --- | --- | --- | --- |
| 347 | 4 cores | 25 | 1.5 s | 0.8 s | 0 of 1 |
| 348 | 4 cores | 50 | 2.8 s | 0.7 s | 0 of 1 |
| 1000 to 1008 | 32 vCPUs, which waited 258 s for their host | 27 | 1.8 s | 1.3 s | 0 of 9 |
| 1009 to 1017 | 433 s | 27 | 2.3 s | 3.1 s | 1 of 9 |
| 1018 to 1026 | 437 s | 27 | 3.2 s | 3.3 s | 1 of 9 |
| 1027 to 1035 | 471 s | 27 | 2.8 s | 6.5 s | 9 of 9 |
| 1036 to 1044 | 320 s | 27 | 2.9 s | 2.5 s | 0 of 9 |
| 1045 to 1053 | 1 s | 27 | 2.7 s | 0.4 s | 0 of 9 |

From seed 1000 on, nine clusters ran at once for about 75 s, with three faults each. All 11 failed runs exceeded the frame
age; one also missed an intrusion, and one had an alert after 4.8 s. The host's CPU shortage is the likely cause: the frame age
of all nine clusters rose together, also outside any fault, and was 0.4 s in the round without that shortage. The violation
lists of seeds 1027 to 1035 were cut off, so other kinds are not excluded there. These runs were not repeated.

Seeds 801 to 810 then ran once each at `fac72d1`, with 25 faults and a 5-core VM for each cluster. All passed. Their worst lags
were 2.9, 3.0, 2.6, 3.0, 1.5, 2.9, 1.5, 3.0, 2.9 and 2.2 s, and the worst frame age was 0.9 s.
