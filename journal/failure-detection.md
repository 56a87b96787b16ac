# Failure detection

The move rules in this entry have been replaced; see `planner.md`.

## An isolated owner or a camera outage

Counts cannot tell them apart: a node with three cameras, all behind one dead switch, reports the same as a node that
has lost its camera network. The leader has the owner and a node on another machine probe the same camera.

The first version skipped the second round of probes when all of a node's cameras were silent, to save 500 ms. In a
reconnect storm of 24 cameras, two were moved just as they returned. A camera that returns between the two concurrent
probes would cause that; the run was not traced. There are now always two rounds.

## An isolated owner or a storage outage

A stalled node is replaced only while another has made progress for 3 s. With a stall timeout of 500 ms, a fake-clock
test showed the first node to notice a cluster-wide outage being evacuated, because the others still counted as
witnesses. The timeout is now longer than a segment, 1.25 s.

The first version also evacuated a node when any of its cameras had stalled for 5 s. On separate machines, with 600
cameras on three capture nodes, one node was only short of uplink. Its evacuation overloaded the next, which was
evacuated too, until one node owned 596 cameras. Congested nodes also failed their probes and passed single cameras
back and forth. I had treated every stall as a partition. Evacuation now needs 90% of the cameras stalled and no other
machine out, receivers must have no lag, and a congested node's failed probes count only if all its cameras are silent.
Fake-clock tests cover the evacuation rules; the run on separate machines was not repeated for this entry.

## The grace period of a new leader

It began as 1 s on top of the 1 s timeout. In chaos runs that cut the leader's machine together with a capture node, the
node was declared down 3.6 to 3.8 s after the cut, and a critical camera's lag reached 4.4 s of the 5 s allowed. Retried
heartbeats from a node that could only send also extended the grace. It is now 400 ms. If all nodes are slow to find the
leader, they are late together and the 5 s timeout for mass silence applies. The chaos runs were not repeated for this
entry.

## Stalls

Running the control tests on oversubscribed cores, with SIGSTOP for 0.8 to 1.2 s at random times, exposed three faults.
Each has a fake-clock test in `stall_test.go`.

**A leader that stalled often never suspected a dead node.** Every stall restarted all timeouts, so a suspicion needed
1.4 s without one; two tests waited 40 s in vain. Only subtracting the stalled time would be simpler, but would cut a
node's margin after a single stall from 1.4 s to as little as 400 ms. The first stall of a silence therefore restarts its
timeout and later ones suspend it. Nobody is suspected for 400 ms after a stall, so a leader that never runs that long
still suspects nobody.

**The last node to return from a shared silence lost its cameras.** All three capture nodes were paused together, yet
the logs showed one declared down at a time. The 5 s timeout for mass silence ended as soon as two had been heard, and a
check could run before the third heartbeat. It now lasts 400 ms past the last check at which all machines were late.
Extending every mass silence was rejected without a run: one briefly late node would delay the failover of a dead one.

**A restarted lone leader imposed its wall clock, 1 h ahead, on a running cluster.** A pause consumed the 1 s that it
waits for other clocks. Reading the code showed two ways to a wrong clock:

- A request could arrive before its node's heartbeat and start that timeout. Now stalls do not count, and only requests
  of control nodes and the backup tool start it. I first overlooked that tool, which sends no heartbeats, and broke
  `faircam restore`.
- A heartbeat that waited through a pause set the clock back by the pause. Now no clock is chosen for 400 ms after a
  stall, the highest sample wins, and a retried heartbeat, which may have waited for a connection, is not enough before
  the timeout. That delays the choice by the 50 ms until the next heartbeat.

The first version of that fix still chose a clock that was 1 h wrong in 2 of 14 runs. When the choice took over 3 s, the
leader's own client stepped its clock to the persisted offset, between a sample and its use. Control nodes now ignore
that offset.

One case remains: a lone control machine with a wrong clock restarts together with another node on it, and no other
machine reaches it during 1 s in which it runs.

## Real processes

One `faircam bench` run, with the 1 s grace: 30 cameras, three machines with control, gateway and capture, four record
and two detect nodes. P1 to P5 held.

| fault | worst recording gap |
| --- | --- |
| capture node killed | 2.7 s |
| leader's machine killed | 4.9 s |
| leader's machine paused for 8 s | 1.2 s |
| leader's machine receives nothing for 8 s | 0 |
| capture node cut off from the record nodes | 0 |
| leader's clock stepped by -1 h, then its disk rolled back; later a leader's disk deleted | 0 |

An owner cut off from its cameras or from the detectors is tested only with simulated reports and probes.
