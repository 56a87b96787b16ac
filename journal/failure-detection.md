# Failure detection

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
