# The failure of a hall

## Problem

With 6,000 cameras on 160 machines, a hall of 50 lost power together with the control leader. Its cameras had their first frame after 3.0 s at the median, but their first acknowledgement after 12.4 s, and
the last after 36.7 s. The limit is about 4 s. One idle host with 3,000 cameras of a low bitrate showed 4 s ([the run](time-at-6000-cameras.md)).

## The trace

I logged each step of each takeover in bb87e2b, and added one condition at a time. The first five rows have six machines with 210 to 240 cameras of 4 Mbit/s, except where stated. Each is one run, in seconds
after the failure at the median camera, on a host that had other work.

| condition | owner knows | epoch open | sealed | first segment | encoded | acknowledged; last |
| --- | --- | --- | --- | --- | --- | --- |
| Silent machines and nothing else | 2.6 | 2.7 | 2.8 | 3.6 | 3.6 | 3.9; 4.3 |
| Every fsync takes 200 ms | 2.9 | 3.1 | **5.1** | 4.4 | 4.5 | 6.4; 8.4 |
| All share 8 CPUs, which saturate | 2.6 | 2.7 | 2.9 | 3.8 | **4.9** | 5.0; 8.5 |
| 42 machines at a low bitrate; control nodes have 0.3 cores | **3.7** | **4.5** | **5.5** | 4.9 | 4.9 | 5.7; 6.2 |
| 0.8 cores a machine, fsyncs of 150 ms, control nodes with 0.15 cores | 2.6 | 2.7 | 3.1 | 3.9 | **6.0** | 6.5; 10.2 |

**Silence is not the cause.** I had suspected it, and 12.4 s is temptingly the 2.4 s of the death plus a timeout of 10 s. But no step of a takeover waits for a silent node. The timeouts in the logs are
pings and queries whose answers nobody needed. Link delay could not be emulated on this kernel; ten round trips of 2 ms would not matter.

Three other causes each add seconds:

1. **The leader's CPU.** `lab/controlload` with 150 emulated machines, a third of which fall silent with the leader, has the real run's size. With one core for control, bb87e2b has every seal after 4.0 and 4.5 s.
   With 0.35 cores for each control node it needs **9.0 and 10.3 s**, and a third run did not finish in 30 s. A throttled leader commits at about the real run's pace, 20 times in 5 s. This is
   the smallest set-up that shows a delay of that size in the median camera, and it has no video. I think that it is the main cause, but the real run has no trace that proves it.
2. **The seal waited for a disk.** It copied the last segment to a second surviving member first, even if that had been acknowledged: a read and an fsync, behind a failover's load.
3. **The successors' CPU.** 21 session setups are a core-second, and the backlog then went through the spool ([a shortage of CPU](cpu-shortage.md)). This is what made other halls' cameras late, and it alone reproduces that.

The planner's second moves then added to all three ([a planner that settles](planner-settling.md)).

## Changes

| change | gain |
| --- | --- |
| The leader opens the successor's epoch in the commit of the move | Two serial rounds instead of three, and half of the calls. At 0.35 cores: 8.4 and 5.1 s, against 8.6 and 8.2 s without it. That is within the noise of two runs. |
| A takeover does not wait for its own view | Up to 1 s after each call, when views are late |
| A machine, or a domain, fails as a unit | Record nodes are down at 2.5 s with the capture nodes, instead of 5.5 s. The views change once instead of three times, and no new epoch has a dead member. |
| The seal waits only for the copies of uncommitted segments | With fsyncs of 2 s, the simulation seals an idle camera within 0.5 s instead of after the fsync. |
| A silent record node is avoided after 0.9 s, however slow the others are | It was up to 3 s. |
| A recovery opens no write connection to a member that answers | One TLS handshake less for each old member |

The leader's remaining work is about 1.5 core-seconds for 2,000 cameras, and its profile is flat. So **give the leader real cores**: its time is that work over what heartbeats leave.

## Results

| run | first acknowledgement: median, last | verdict |
| --- | --- | --- |
| 3,000 cameras of a low bitrate on 72 machines, one idle host | 4.7, 5.3 s | Valid, P1 to P5 hold |
| `scenarios/halls.yaml` on an idle host, with pauses for the power loss | 4.4, 5.6 s | P1 to P5 hold |
| The same as it is, on a busy host | 5.4, 6.9 s | One camera lagged 5.4 s |
| With 270 cameras and fsyncs of 150 ms, three runs before these changes | 10.6, 34.1; 4.9, 7.2; 4.9, 7.1 s | All fail |
| The same, alternately, after them | 5.1, 8.8; 5.2, 7.5; 5.5, 8.0 s | All fail |

The last two rows show no gain, except that one old run collapsed. The survivors' one core is then full, and the session setups decide. The new runs were slightly worse, perhaps because noise in the reported
CPU pressure gave equal machines 48 to 55 cameras. Only differences above 1.5 times the median count since then; that was not measured again.

## Rejected

- **Fencing while the epoch is being opened.** A restarted record node takes the newest epoch as unfenced, so a fence must follow the next epoch's commit.
- **An epoch prepared for every camera at all times.** It doubles the open epochs that readers must ask about, and saves no more than the commit of the move does.
- **Acknowledging before the seal is stored.** The first proposal wins, so another successor could still end the old epoch later.
- **Writing live video first and importing a camera's backlog.** The backlog's frames stay as late, and each camera gets a gap, an import and two more commits. The fair queues already serve timely cameras first.
- **Declaring a machine's record node dead with its capture node, unconditionally.** Its heartbeat has a period of 1 s, so a mere crash of the capture process would sometimes do that.

## What failed

Once takeovers no longer waited for the view, the emulated machines were slower than before: 10 and 11 s against 6 and 8 s. They took over again at each view that lacked their own seal. The product had a milder
form, a second recovery of the sealed epoch. Both are fixed.

## Open

- **Times up to 1.6 s late in new sessions.** About 500 failovers on starved successors showed none, so a slow reader is not the cause. One run in which machines lost video for lack of CPU had 79.
  A delay that is steady from PLAY on cannot be observed: an earlier session's clock offset would bound it, and a successor has none. Late simulators look the same.
- **The spool's memory** was 2.4 kB a segment, and is now [constant](spool-pages.md).

## The second run: joins that waited for the dead hall

The next run at full size had its first acknowledgement after 4.7 s at the median, and 73 lags above 5 s. 62 of them had one cause, which my table above had excluded: **silence, after the takeover.**
Forty were critical cameras of the failed hall, and 22 were cameras of other halls that moved later.

A successor with overlapping video reads the end of the log to prove its join. It found those segments by listing the last 130 s. With a retention of 70 s, part of that had expired, and a capture node
knows no expiry time. So where two members of the old nodeset were in the dead hall, the listing waited for them, the join gave up after 3 s, and often a second join did the same. The skipped segment
then needed an import, whose two listings waited 5 s each. My traces had missed it because with two machines in a hall no nodeset has two members there.

| in the capture simulation, 24 seeds | before | after |
| --- | --- | --- |
| Worst lag of a critical camera whose owner dies with the hall | 6.7 to 7.6 s | under 3.5 s, and no import |
| A returned owner's import | 8.1 to 9 s | under 4 s |

- A join lists nothing. The writer knows every seal, so it reads backward by sequence. That also saves the question to the dead owner while the view lacks the seal.
- Reads ask nodes that are down last, and wait 1.5 s instead of 10 s when only those remain.
- An import's listing waits 0.5 s for members that contain no write quorum. What they might hold is still reported as unavailable.

### The rest of that run

- **The seal is no longer the limit.** A takeover took 0.46 s on average, 0.30 s of it for the seal's commit, and 96% took under 1 s. Recording before that commit would need [another protocol](yield.md) and gain 0.3 s.
- **Trials.** Without a fault there were 7 in 15 s and 10 in 25 s for 6,000 cameras, far fewer than in the planner's model. The 4,400 others followed vanished cameras: 2.4 for each of 800, and 2,500 when all vanished.
  One trial at a time for each owner would cut those to a quarter. I did not do that: a camera that only its owner cannot reach looks the same, and would then lose 18 s instead of at most 12.
- **Late times and second alerts** did not recur. Seven reads of the checker timed out; of its gateways, the two that I looked at had up to half of their CPU stolen.
- **Ten-second timeouts** remain on pings and handshakes to silent nodes, for which nothing waits.
- **Memory.** The median process grew by 149 MiB when all cameras reconnected. Their GOPs then start together, so every stage peaks at the same instant and the buffer pool keeps the sum: chunks, joined segments,
  ciphertext and received copies. Heap profiles show 65 MB more in the pool and nothing else. That is not fixed; encrypting directly from the chunks would remove one of the four.

### At 24,000 cameras

- **One camera had no analysis for 86 s** after a mass reconnection, although it was recorded. I did not find the cause: about 6,000 local reconnections on a starved host left no lane stuck. It was later
  traced to a deadlock in a canceled dial of a camera's name. Capture nodes now log such a camera with its lane's state.
- **55 gaps of 1 ms** were unproved joins with slow predecessors. Their timers had ended the last segment, so they reported no next keyframe; they now take it from the following segment. A dead one cannot be asked.
- The saturated hosts' machines were refilled once, over 40 s, and failed again when all control nodes restarted. That is the planner's intended backoff.

## The critical cameras' last second

After the third run I took its lag of 5.4 s for an import. The next run's segments show none. The lag is that of the 45 critical cameras, whose standbys had the video and whose lag counts from before the failure:

| step | s after the failure |
| --- | --- |
| Start of the segment that was not acknowledged | -1.0 |
| Election | 1.50 |
| The owners are dead | 2.06 |
| The leader has computed 2,000 moves | 2.33 |
| First acknowledgement: earliest, median, 95% | 3.2, 3.6, 4.1 |

The last step is a commit, a view, a fence, a second commit and a write, which need about 0.4 s. The rest is the queue that the other 2,000 takeovers make at the leader. Those can wait: their candidates'
first segments end at 3 to 4 s. So standbys are now promoted in a commit of their own, and the others follow once those have sealed, or after 0.3 s. A shorter election was rejected, because leaders had up to 60% of their CPU stolen.
