# A leader whose work follows what changed

## Problem

At bb87e2b, with emulated machines, the data path scaled and the leader did not. At 600 machines and 24,000 cameras one scan of the nodesets took up to 4.6 s on the
goroutine that also plans failovers. At 1,250 machines, registration took 140 s with 810 false failures, and the admission of 50,000 cameras did not finish. Three
things multiplied: cameras times machines in placement, machines times machines in the views, and retries in proportion to the leader's lateness.

Two tools measure it. `TestLeaderStepsBySize` gives the CPU time of each step of the writer on a virtual clock, including the encoding of its transaction and the
collector's assists. `internal/lab/controlload` runs three real control processes against the product's control clients, each with its own certificate and connections.

## The writer's steps

Longest step, in ms. At 600 machines, the range of three alternating runs on 8 CPUs of their own; otherwise one run. Each machine has 40 cameras.

| step | 150, before | now | 600, before | now | 1,250, before | now | what changed |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Registering all nodes | 7 | 4 | 64 to 69 | 15 to 20 | 244 | 23 | The count of record nodes and the latest join time are kept, not recomputed for each node |
| Admitting 250 cameras | 13 | 9 | 42 to 45 | 8 to 12 | 86 | 14 | A node's saturation is computed only if it could win |
| Opening 100 epochs | 20 | 11 | 68 to 86 | 15 to 18 | 189 | 20 | No copy of all record nodes for each nodeset; each member's loads are looked up once |
| Planning for a failed rack of 20 | 29 | 8 | 85 to 105 | 10 to 14 | 177 | 35 | As for admission |
| Maintenance | 52 | 23 | 750 to 1,065 | 55 to 61 | 1,215 | 197 | At most 1,000 proposed nodesets a scan, only for cameras that could help; requests run between its steps |
| All views after a detect node fails | 48 | 6 | 481 to 649 | 14 to 23 | 1,860 | 35 | Below |
| Views that this changes | 150 | 15 | 600 | 15 | 1,250 | 15 | The stable ring |
| Loading the state after an election | 36 | 26 | 74 to 126 | 77 to 135 | 412 | 429 | Nothing |

"Before" already has the split into services. Later, reusing one buffer took the projection of disk space at 1,250 machines from 89 to 111 ms to 47 to 88 on a loaded host;
the longest step there is now the scan, at up to 129 ms. The scan still visits every camera each 10 s. An index by nodeset would remove that, and was not needed at 24,000.

A batch of requests ends after 25 ms. A dry run of 25,000 cameras cannot be divided, so it runs on a copy of the state, which takes the writer 3 ms.

**The stable ring.** Arcs were proportional among the nodes that take work, so one failure moved every arc. Consistent hashing would be stable, but loses the exact
shares (`placement.md`). A node that takes no work now keeps its arc, until such nodes are 1/32 of their role; then the ring closes as before. With 7 of 320 record
nodes and 3 of 108 capture nodes vacant, the fullest node's share is 1.10 of its due. For a third of the nodes I estimate 14% of deviation, hence the limit. A join still shifts all arcs.

**Views.** A watcher computed its subset over the whole ring, and every capture node's view had every capture node that was ever drained: after one rolling upgrade,
1.7 million entries at 1,250 machines. It now has those among 32 neighbors (254,000 entries), and skips a change that names none of its nodes. It takes only references
under the replica's lock. Heartbeats used that lock to find their node, so they could wait behind a commit that waited behind a snapshot; they now read an immutable copy.

**The two steps that remained above 100 ms.** A new leader built the planner's index of all cameras. I first tried to make that cheaper, with a presized map and no list of changes, and it stayed at 77 to 199 ms on a loaded host:
it is cache misses. Followers now keep the index, as they keep the load, and the step takes 10 to 35 ms on the same host. That costs each follower about 30 MB at 24,000 cameras. The scan of nodesets, at up to 172 ms there, now runs in steps of 1,000 cameras.

## Heartbeats and watches

1,250 machines and 50,000 cameras; 8 CPUs for the three control nodes and 8 for the emulators. Seconds, with false failures in parentheses.

| phase | after the writer's changes | with the changes below | final, two runs |
| --- | --- | --- | --- |
| Register | 3.5 | 3.0 (16) | 2.8 (9), 2.6 |
| Admit, until each camera has an epoch | 43.0 | 16.8 | 12.7, 13.3 |
| Idle leader, cores | 2.74 | 1.34 | 1.11, 0.73 |
| A machine fails | 2.06 | 0.99 | 0.94, 1.02 |
| A rack of 20 fails | 2.73 | 1.90 | 1.34, 1.21 |
| The leader fails, until a read | 2.97 (503) | 1.97 | 2.03, 2.39 |
| It returns | 5.11 (291) | 0.81 | 1.31, 0.96 |
| The leader and a machine fail | 7.33 (104) | 2.63 | 2.70, 4.27 |
| All control nodes restart | 14.3 | 7.7 | 6.2, 8.1 |

The last column also has the faster detection of failures. The emulators were up to 0.7 s late at registration and 0.67 s in the 4.27 s run, and up to 1.25 s in the first column's elections.
The middle column's changes were measured only together, with those of the views:

- **Frames instead of gRPC calls,** one at a time on each connection. A late leader never has two heartbeats of a node. By themselves, frames took an idle leader
  of 600 machines from 1.25 to 0.72 cores in a prototype.
- **Connections to the followers exist beforehand.** TLS handshakes were a third to a half of the control nodes' CPU at a registration, and a retry used to open two for each node, during the election.
- **Followers set the backoff.** A client's exponential backoff would delay the first heartbeat to a new leader, which is what causes a false failure. A follower instead holds
  its refusal for 150 to 300 ms, and ends that at an election. It relays at most 64 heartbeats at once.
- **Followers serve the watches of record and detect nodes,** which then survive an election. Capture nodes stay with the leader: a follower that fails with a capture node's machine would delay that
  failover. A node compares its follower with the revision in the leader's replies every 2 s.
- **`SyncView` asks the watch for an empty update.** It used to restart the watch, and so cost a record node a snapshot whenever a write outran its view.

A wrong guess: after the first version the followers still relayed heartbeats while idle. A node whose heartbeat had once been late avoided the leader for 30 s. It now returns
once the late reply arrives, and idle followers went from 0.54 to 0.05 cores.

The nodes of one process later came to share the capture node's frames, which leaves 4 of a machine's 7 a second. Separate processes keep their own, since they fail separately. The idle leader of 1,250
machines then used 0.95 cores, against 1.28; that is one run each, with other changes.

## Long histories

With 50 epochs for each of 24,000 cameras, each record node is in 28% of the cameras.

| cost | before | now |
| --- | --- | --- |
| Resuming all watches | 31 s of CPU, one record node at a time | 2.6 s: the node names the nodes that it refers to, so unchanged cameras are not read |
| Opening and sealing 100 epochs, loaded host | 210 ms | 42 to 51 ms: the reply lists only the nodes of open epochs |
| A gateway's view file | Rewritten every 5 s while anything changed | Its changes are appended to a log; a gateway idles at 0.04 cores |
| A gateway's poll for unrecorded cameras, with the capture nodes' encoding | 211 ms each 3 s | 80 ms: it asks only for the IDs of recording cameras |
| The event cursor | Refused above about 1,300 lagging sources | At most 800; the others are replayed from an earlier position |

With this history, `controlload` took 18 to 32 s and 1,800 to 2,300 false failures for a second election with a machine's failure, in four runs. I first dismissed
that, because the emulators were seconds late. Their profile showed why: each record node scanned its whole view for the referenced nodes at every attempt to resume
its watch. The set now follows the updates. One run since: 2.45 s and no false failure in any phase; 1.1 s for a machine, 1.3 s for a rack, 17 s for a restart of all control nodes.
Real machines would each have scanned on their own CPUs, so the rig overstated the effect.

[What gateways and the event group carry](whole-cluster-state.md) continues this.

## Where one cluster ends

It refuses more than 4,096 nodes, which is 1,365 converged machines, and 50,000 cameras. Just below both, nothing breaks in a steady state. An election then takes 3 cores for 5 s,
and a failover that coincides with it misses 2.5 s. History comes first: the leader needs about 0.4 GiB for each million epochs, and a backup's limit of 1 GiB is about 10 million.

With 50,000 cameras and 50 epochs each, which is 2.5 million, a single failure still meets its target: 1.2 s for a machine, 2.3 s for a rack. What breaks is reloading that history. A returning control node
takes 9 s. A restart of all takes 42 s and 4.6 GiB, with 21 false failures, although the emulators were then 1.9 s late. After one election the gateway went from 185 to 761 MiB, which I did not
trace. So one cluster ends near 2.5 million epochs, and at 1.2 million a restart takes 20 s without a false failure.

## Session 3: 1,250 machines again

`controlload` on 16 CPUs with 3 to 8% stolen. The first two runs are `9383c3f0`, the third `02b0043e`. The case with 50 old epochs was not repeated.

| phase | seconds |
| --- | --- |
| Register (false failures) | 4.3 (2), 5.0 (0), 5.6 (0). That morning, with 11% stolen: 8.0 (779) |
| Until every camera has an epoch | 34, 40, 27 |
| A machine; a rack | 1.24, 1.19, 1.14; 1.59, 1.89, 1.77 |
| The leader | 0.93, 1.37, 1.44 |
| The leader and a machine | 2.00, **4.85, 3.21** |
| All control nodes restart | 9.1, 13.3, 12.3 |

- False failures at registration came from a delay that all nodes shared. The timeouts of record and detect nodes now allow for it.
- Followers keep the planner's index, so the step after an election takes 10 to 35 ms instead of 77 to 199.
- In the run of 4.85 s, the winner had restarted less than 10 s earlier, so its standby links needed handshakes, and the emulators were 0.8 s late. The 3.21 s is not traced.
- The election timeout stays at 1 s: a shorter one risks a livelock with fsyncs of 400 ms.
- Parity placement dominates admission. `b6e99af6` made it cheaper, and only the third run has that change.
- The longest steps at 1,250 machines, in one run: balancing 292 ms, status 184, disk space 144. `d352503b` splits the first; it was not measured again. At 600 machines none exceeds 85 ms.
