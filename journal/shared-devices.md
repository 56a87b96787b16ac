# A recorder as a shared stage

## Problem

Each channel was treated as a device of its own. Three reproductions on real processes lost video:

| device | before | after |
| --- | --- | --- |
| 8 channels, 12 sessions | Substreams kept two channels unrecorded. | All recorded |
| 16 channels, one DESCRIBE every 200 ms, reboot | 2,100 connections, and channels unrecorded after 40 s | All recorded |
| 4 channels, lock after 7 failed logins, one password mistyped for 20 s | Locked | Not locked |

The hard constraint is the opposite case. A proxy, and our simulator, serve a thousand independent cameras at one host and port, and one of them must not hurt the others.
So no budget may act on the address alone. Each needs evidence that the device is the obstacle.

## Where the budget lives

| option | result |
| --- | --- |
| Put a device's channels on one node | Rejected on paper. A standby is elsewhere by definition, and a proxy's cameras do not fit one node. |
| The leader grants sessions from a declared `max_sessions` | Not built. It needs a durable write for each grant, and does nothing for the undeclared limit, which is the default. |
| A coordinator for each device, by hash | Rejected on paper: one more thing to fail over, on the path of every connection. |
| Each node applies the budgets, and the leader sums three counts in its heartbeat replies | Chosen. Nothing is sent while no device is contended, nothing is stored, and a node without a leader still budgets its own streams. |

## Sessions

An owner's main stream that is refused for 2 s has a claim. A recorder also answers 503 for a channel without video, so a claim alone ends nothing.
A node first asks for a second session of the stream that it would close. Only if that is refused too does it close it, and refused substreams do not dial while a claim lasts.
Each rank waits one second more than the one below, which orders the nodes without a message. The probe can still be wrong where the probed channel has a limit of its own, so claims last 10 s and their pauses double.

A device that closes the connection at its limit, without a status, gets a claim only if `max_sessions` is declared, because a rebooting camera behind a proxy looks the same.

### Within one camera

Three schedules used to close a session for a refused one, unless that session had once run beside the other stream. This history was an inference of the limit, and was wrong both ways: after a reboot a broken stream
looked like a limit (`one-stream-refused`), and after another client had taken a session a limit looked like a broken stream (`substream-takes-last-session`). The probe of the claims now decides here too, and both known issues' tests pass.

| option for `max_sessions` | verdict |
| --- | --- |
| Only the declaration, without a probe | Rejected on paper. By default, a camera with one session would stay unrecorded whenever its substream connected first. |
| A limit for each camera | It adds nothing to removing `sub_url` or the priority. Recorders limit all channels together. |
| Every node reports its demand by rank, and all dial by the sums | Rejected by arithmetic: 6,000 declared cameras would be in every heartbeat. |
| **A limit for the device, against the sessions that a node knows** | Chosen: its own streams, and those of a standby's owner. That is exact for a single camera. Between the nodes of a recorder, claims correct the rest. |

A camera that is at the limit of one stream while it refuses the other for another reason still causes four yields in the first hour.

## Logins

The gate is where the credentials are sent, after the challenge. At the dial it would make a proxy's cameras wait for each unreachable one in turn.
Credentials that a running session uses are not gated: a rejection then concerns one channel. With 16 channels and a wrong password, the first minute has at most 6 failed logins
on 1 or 3 nodes, where each of the 32 streams had 5.

Each node's first login used to precede any exchange, so 16 nodes made 16. Credentials that were just entered now wait for a turn, which costs 0.7 s and one more exchange. That time is part of the `starting` gap, and does not count against the dial's timeout. A successor and a reconnecting stream do not wait,
since that would lengthen a gap, so a password that is changed on the device still fails once on each node. The counts are keyed by a digest of the credentials, so one wrong password behind a proxy delays no other.
Of 150 simulated runs each, with 3 and 16 nodes and 0.5 s for an exchange:

| who goes next | failed logins in a minute | until a correct password connects |
| --- | --- | --- |
| A random delay, in a window that grows with the nodes | 4 to 7 | 1 to 7 s |
| **The node that lined up first,** which the leader's reply names | 5 | under 2 s |

## Handshakes

The 600 ms redial finds a returning camera at once, but on a device with a queue each abandoned request still takes its turn. Now a stream whose handshake has been answered once waits for it.
Further sockets cover a handshake that never ends, and are budgeted for the device. Seconds until 32 streams are connected, on a virtual clock:

| DESCRIBE | minimum | 1 node | 3 nodes | 16 nodes |
| --- | --- | --- | --- | --- |
| 50 ms | 3.2 | 3.3 | 3.4 | 4.1 |
| 200 ms | 12.8 | 13.5 | 14.1 | 16.1 |
| 1 s | 64 | 82 | 80 | 80 |

Two wrong guesses showed in the last row. A timeout of 60 s for the whole handshake aborted those that were progressing (101, 119 and over 192 s); it now applies to each response (78, 87 and 160 s).
Multiplying each node's interval by the node count left them doubling in lockstep; now all advance one schedule.

"Answered once" was not enough evidence in either direction. A device that queues OPTIONS too answers nothing at first, so a late response to any of its streams also counts (13.3 to 16.6 s, with a minimum of 12.8).
And a camera that lost power after its first answer would have been found up to 8 s late, so attempts are free again while it accepts no connection.

The virtual-clock model lacked the planner. On real processes its trials of the late cameras added their own handshakes, and other values than the reproduction's failed. An owner now reports no delay while it
and another node wait at a device that is making progress, and substreams hold back their login while a main stream waits. Seconds until every main stream has a session, one run each, with both changes together:

| device | before | after | one handshake for each main stream |
| --- | --- | --- | --- |
| 16 channels, 200 ms | 24.9 (109 connections) | 13.8 (54) | 6.4 |
| 12 channels, 600 ms | over 80 (158) | 34.3 (44) | 14.4 |

The rest is the substreams' first requests, which are sent before anything shows a queue, and the trials that began during the reboot.

## Names and tracks

Go's dialer tries the addresses of one family in turn, so a dead first one took half of the 60 s. They now start 150 ms apart. The last answer is also tried when DNS fails or is silent for 250 ms, but not after
NXDOMAIN, since the address may then be another device's. Setting up audio always would cost bandwidth and sessions on every camera, so the choice of tracks alternates only while sessions get no video packet.

## The planner

A session report used to guess that a refusal "may be" a session limit, from whether the camera had a standby or a substream. It now states what the node saw: the camera accepted the connection and refused the session.
That is no evidence against the node, whatever the reason. Cameras that refuse only their owner's address then leave it by their own trials, in 2.8 s for 14 simulated cameras where an evacuation takes 1.8 s, and without `capture_isolated`.
