# Independent audit

A model that wrote none of the product wrote `test/audit` from the public documents, and read product code only to find
causes. All runs shared a 32-vCPU machine with other work (load average 120 to 500), so they say little about latency.

## Design

- The central rule is real-time order: a reply must contain whatever any client had seen before the request was sent.
  This found A1, which a comparison of final states cannot see.
- Partitions use nftables, not the product's in-process fault, so they include etcd's traffic and TCP's retransmission
  backoff. On loopback a port identifies only the receiver, so each node runs under its own group ID.
- Frames are numbered by the simulator's marker and compared with a second RTSP session. Numbering by that session alone
  was rejected, because it can lose frames too.

## Runs

Layouts count control, capture, record, detect and gateway nodes.

| commit | seed | layout | cameras | faults | findings |
| --- | --- | --- | --- | --- | --- |
| db60954 | 1 | 3,3,4,2,2 | 15 | 14 capture | A1, A2 |
| | 2 | 3,3,4,2,2 | 15 | 7 record | A1, A4 |
| | 3 | 3,3,4,2,2 | 15 | 13 control, cluster | none |
| | 4 | 3,3,4,2,2 | 15 | 13 gateway, detect, camera | A1 |
| | | acceptance tests | | | A3 |
| | 5 | 3,2,3,2,2 | 9 | 14 record | A4, lag |
| | 6 | 1,1,2,1,1 | 6 | 19 of any kind | A1 |
| | 7 | 1,1,3,1,1 | 6 | 13 record, capture, control | A1, A4, A7 |
| | 8 | 3,3,4,2,2 | 15 | 15 capture, gateway | A1, A6, lag |
| | 9 | 3,2,4,2,2 | 9 | 14 camera, handover, cluster | A1, A5; A5 prevented the final check |
| | 10 | 1,2,2,2,2 | 6 | 23 record, control | A7 |
| f1377e0 | 20 | 3,3,4,2,2 | 24 | 17 capture | A2 once |
| | 21 | 3,2,3,2,2 | 15 | 12 record, cluster | A4, A5 |
| | 22 | 3,3,4,2,2 | 9 | 16 control, camera | A7 |
| | 23 | 3,3,4,2,2 | 15 | 20 gateway, detect | A1, as in most runs of this commit |
| | 24 | 1,1,2,1,1 | 6 | 17 of any kind | A1 |
| | 25 | short tests | 6 | 8 | A1, A8 |
| b49b648 | 30 | 3,3,4,2,2 | 30 | 19 capture, drain, control | A1, lag, one 503 from a drain during that lag |
| 5463ff4 | 31 | 3,3,4,2,2 | 12 | 8 of up to 45 s | none |
| 9e9e038 | 1 | short tests, 2 cores, -race | 6 | 8 | A8; 75 s |
| | 40 | 1,1,2,1,1 | 6 | 9 capture, control, cluster | A7 once |
| | 41 | 3,3,4,2,2 | 15 | 9 capture, gateway | A9 |
| 7ff45cb | 1 | short tests | 6 | 8 | none; 72 s |
| ee902cb | 50 to 54 | the five of `test/audit/run`, 8 s each | 6 to 24 | 6 | none |

No completed check found a lost or changed acknowledged segment, a changed or repeated frame, a hole without a gap, a missed
intrusion, an undelivered alert, a wrong stale flag, a lost API write or a leaked password.

"Lag" is a recording lag over 5 s, of 5.2 to 8.5 s in the printed examples. Seeds 5 and 8 had it within the same seconds
in separate clusters, so the shared disk is the likely cause. A probe that was added afterwards measured synchronous writes of
4 s. Seed 30's lag lasted about 50 s and is unexplained; repeat it on an idle machine.

## Findings

| | finding | cause | state |
| --- | --- | --- | --- |
| A1 | When a gateway could not reach the owner, listings and MP4 files returned 200 without the newest acknowledged segments. Some requests gave 404, or an open gap over stored video. | The reader served the record nodes' lagging watermark as if it were exact. | Fixed in 4a182e9; not seen since. |
| A2 | `critical` cameras lost up to 1.8 s when their owner was killed and restarted at once. | The node was never suspected, so the standby's buffer went unused. | Seen once after f1377e0, not after 5eda5dc. |
| A3 | Of two simultaneous `faircam up`, one exited. | Both found port 8080 free. | Reported fixed; not retested. |
| A4 | A record node's drain never ended with 3 or 4 record nodes. | New nodesets were padded with the draining node. | Fixed in 3f25a66; takes 2 s. |
| A5 | Alerts and gaps gave 503 for 18 s, and for over 27 s, after all record nodes restarted. | Probably: the event restore followed the live tail. | Changed in b707d34; too rare for the later runs to confirm. |
| A6 | Two alerts for one intrusion, twice: after a pause, and when two analyzers dated one frame 4 ms apart. | The ID depends on a 2 s period. | The same. |
| A7 | A gateway acknowledged a change and then showed the old value, after control faults. Once, a listing gave 404. | The wait for its view was short. | Rarer after 3f25a66. Open after a lone control node's rollback. |
| A8 | `up --disk-quota 300MB` used 490 MB. | etcd preallocated 124 MB for each control node. | Fixed in 4f90bc7; retested with one control node. |
| A9 | An MP4 file started at the keyframe after `start`, once, as a partition healed. | Probably: `FindKeyframe` takes an unavailable range for a gap. | Open. |

The audit's own false findings, all corrected: it read the simulator's log before the last alerts; it rejected a gap that
began just before a kill, although unacknowledged video is older than the kill; and it rejected 140 ms of
`camera_unreachable` before `authentication_failed`, although that camera closes its sessions first.

## Review of changed tests

"No diff" means that the change preceded the test's first commit, so only the result could be judged.

| test | as strict? | verdict |
| --- | --- | --- |
| `owners_test.go`, longer wait | No diff | Accepted. It runs on a fake clock, and the failover bounds are asserted from both sides. |
| Control load benchmark, retries (df5c1b6) | Yes | Justified. Only timeouts are retried, and they count in the measured time. |
| `splice_test.go`, longer tail | No diff | Accepted. It uses the product's own tail interval and requires every frame once. |
| Simulator, keyframe ratio | No diff | Accepted. 15 ± 5 is wide, but covers 30 kbit/s streams; another test holds the ratio to 1%. |
| Simulator, ffmpeg | No diff | Accepted. The decoder tests allow no warning, and the RTSP test needs an exact byte count. |
| `TestReadErrorKeepsTheSegmentsButDiscountsThem` | No diff | Accepted. Discounting the whole extent errs toward more repair, and all segments must return. |
| Hold tests (07867dd) | Yes | Justified. The counts stay exact and now include the preceding keyframe. |
| Crash during recovery (07867dd) | **No** | Not justified. It samples 1 image in 400 instead of 1 in 61, and the commit gives no reason. |
| Camera tests, dial errors before the first frame | No | Acceptable under load, but a handshake that always fails once would pass. |
| Slow camera (f795402) | Slightly less | Follows from that. It no longer shows that the first dial timed out; the delay is still three timeouts. |
| Packet loss and marker bits | Yes | Every delivered frame is verified, and a loss must be reported exactly when frames are missing. |
| `packet_loss` accepts `camera_stalled` (55fba05) | No | Justified: a frame of one packet is omitted whole. Both causes are the camera's. |
| `detect-pause` 1 s earlier (5475606) | Yes | Same length and targets. Neither the commit nor the journal gave a reason. |
| `overload` with 7 detectors, 5 paused (5475606) | During the fault | Justified: two remain as before. The recovery target is easier. |
| Checker: unread expired segments invalidate a run (5475606) | Yes | The run still fails. |
| Checker: login backoff and late video (cc58b6a) | No | Justified by the documented backoff, and limited to that fault and to late segments. |
| Random faults wait for recovery (3e48d52) | No | Justified: the promise covers one failure at a time. |
| Checker: late gaps and imports (4fa9167) | Stricter | Justified. |
| Checker: `capture_failover` under `congest` (51779b8, 9f4259b) | No | Widened twice after failures. Accepted: it applies to one fault, and only between epochs. |
| Checker: two listings before a loss (a437970) | **No** | One stale listing is a wrong answer (A1). Segments that arrive near expiry are skipped without being counted. |
| `noisy-readers` (a437970) | **No** | Postponing the checker's own reads is justified. The IOPS cap also went from 38 s to 25 s and the exports from 25 s to 20 s, which is a weaker workload. |

## Fixes after the first pass

- A9: `FindKeyframe` fails when the search ends at an unavailable range.
- A7: the guess about revisions was not needed. Removing a camera that the rolled-back state already
  showed as removed wrote nothing, so the later recovery from a view admitted it again. A removal now
  always writes a revision. This is from reading the code; the failure was not reproduced.
- Crash-during-recovery samples 1 in 61 images again.

## Final audit

A second model, which wrote neither the product nor the audit, ran `test/audit/run 2m 4711 3` once at 9e02901, beside CI
(load average 8 to 11 on 32 vCPUs). **The run failed:** five of its six parts passed, and A7 recurred.

| seed | layout | cameras | faults | frames compared | intrusions | writes | findings |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4711 | 3,3,4,2,2 | 24 | 16 capture | 78,145 | 244 | 396 | none |
| 4712 | 3,2,3,2,2 | 15 | 14 record, cluster | 39,595 | 140 | 359 | none |
| 4713 | 3,3,4,2,2 | 9 | 14 control, camera | 23,887 | 86 | 354 | none |
| 4714 | 3,3,4,2,2 | 15 | 13 gateway, detect | 44,232 | 153 | 270 | none |
| 4715 | 1,1,2,1,1 | 6 | 16 of any kind | 12,970 | 58 | 160 | A7 twice |
| 4716 | short tests | 6 | 8 | 5,978 | 27 | 147 | none |

There was no finding about video, gaps, alerts or lateness, and the final read-back found no lost write.

### A7: a gateway's view stops updating after a control rollback

| time | evidence from seed 4715 |
| --- | --- |
| 07:50:42.748 | The only control node restarts with an older data directory. |
| 07:50:44.779 | `gateway-0` logs "the control state is older than this node's view; uploading the view". |
| 07:50:53.769 | `write-not-visible`: `cameras/extra-3` is "revision 22" after the gateway acknowledged "revision 31". |
| 07:51:04.578 | `write-not-visible`: `cameras/cam-002` is "" after the gateway acknowledged "revision 32". |

The audit attributes these to the faults then active, a capture partition and a record kill. The likely cause is the
rollback. In `internal/controlplane`, `uploadView` runs inside the watch callback. Each of its `Recover` calls ends in
`waitForResult`, which waits for an update from the watch that it blocks, until `callTimeout` (10 s). Two calls block the
view until about 07:51:04.8, which includes both findings. API writes time out in the same wait and still return success.

This is from the code and the timestamps; it was not reproduced separately. It implies a stale view for 10 s plus 10 s
for each 250 uploaded cameras, so up to 250 s at 6,000. The view also holds users and tokens. 3f25a66 lengthened the
wait, and the removal fix above does not affect it. The trigger is a control state that has lost committed changes.

Open at 9e02901. Proposed and untested: skip `waitForResult` for the upload of a view, and return 503 when a gateway's
wait times out.

### Review of later test changes

| change | as strict? | verdict |
| --- | --- | --- |
| `checkLog` reads `response.Committed` (5463ff4) | Yes | Justified. It is the writer's watermark, as before 4a182e9 split the field. A reader may show a published segment before its acknowledgement. Every acknowledged or read segment must still be in the log, and the longer prefix is checked for copies and order. |
| `compare` waits up to 10 s (ef24b53) | For content; **not** for time | Accepted for CPU cost: every frame is still compared, and the docs list the earlier failures. A run can now pass with more than the promised 5 s of lag, and work after the measurement is not counted. The docs omit the printed waits. 411 cameras per core is a 6 s figure; the run with a 40 s warm-up lost frames. |
| Console benchmark in groups of 1,000 (3d484e9) | **No** | Disclosed, and valid for lists, search and page load with 6,000 rows. It shows neither 6,000 live cameras nor a burst of 6,000 alerts, and the burst's frame sample fell from 5 s to 2 s. The cluster's failure around an intrusion on all 6,000 cameras remains unexplained. |
| Checker load bounds (91e632f) | For segments; **not** for open gaps | Justified. Every segment is still read and listed, but at 6,000 cameras a shard lists every 13 s instead of 5 s, so it sees fewer transient errors. Gap probes queue for 16 slots without a bound or a count of the delay, so a gap shown after 5 s can pass in a mass outage. |
| `metro-local` at 2 fps (91e632f) | **No** | A lighter workload after a failure: also a fifth of the cost scale, 150 ms commits and no core limit for control and gateways. The commit message omits this; `docs/isolation.md` states the failure at 5 fps. Faults and targets are unchanged. It is evidence about camera and node counts, not capacity. |

## Fix of A7

A view upload no longer waits for the watch that it runs in. The failing part of the audit, with the same seed (4715),
then passed on its first run.

## Independent run after the fix of A7

A model that wrote neither the product nor the audit ran `test/audit/run 2m 4711 4` once at e1a3e51. **The run failed:**
five of its six parts passed. Totals: 81 faults, 203,377 frames compared, 710 intrusions, 1,779 writes. A7 did not recur.

Open finding, seed 4714: `late/read-failed`, twice. At 08:02:16.615, 239 ms after `gateway-0` was paused, `gateway-1`
returned 503 ("the nodes that hold the data are unreachable") for a segment list of `cam-007` and for `video.mp4` of
`cam-013`. This part injects only gateway and detect faults, and the same seed passed at 9e02901. The cause is not diagnosed.
The likely trigger is not the pause but `gateway-1`'s own partition, which ended at 08:02:13.075, 3.5 s earlier: its log
has the same error at 08:02:14.488 and 08:02:15.680, which suggests slow reconnection to the record nodes.
`node-transport.md` has the later diagnosis and the fix.

## Second audit

A model that wrote none of the product audited the changes from 717eac7 to fac72d1.

### What the audit did not reach

| change | why no run reached it | added |
| --- | --- | --- |
| Exports on their own connection | They need 24 segments, and the longest file had 7. | Files of 26 to 86 s. |
| Live reads from a record node's memory | They need a reader that follows the stream, and commits of 10 ms. | A live reader on each gateway, `throttle/record`, and a count of the cached bytes (0 to 57 MB a run). |
| Zero-copy sends | A gateway hides a corrupt copy by reading the other. | Each copy is read while the other's node is down. |
| Gap queries to the holders only | They need five record nodes, and no layout had more than four. | A part with seven. |
| Events for imports, and their relay | Only received events were checked. | Each stored segment needs an event. |
| Caches and retention | Expired video was never requested. | A segment and a file that were read before their expiry must return 404 or 410. |
| Lists of handled alerts | Never requested. | Compared with the acknowledgements, in both orders. |
| Compatibility | Only one executable ran. | A rolling upgrade, and an upgrade after SIGKILL. |

One executable with three deliberate defects tested the new checks (seed 9113). A scanner that skips a segment gave
`mp4-omits-frames`, and one node's flipped bit in every tenth segment gave `copy-unreadable` and nothing else. **Removing the events
of imports went unnoticed.** The check skipped cameras that may have gaps. It now reports them, but as a note, because segment
events are not replayed and a partitioned publisher may lose them. That version was not run against the defect.

### Runs before the final one

Three to five clusters at a time shared 6 vCPUs, which the first five used to about 95%.

| commit | seed | layout | cameras | faults | frames compared | findings |
| --- | --- | --- | --- | --- | --- | --- |
| 4151714 | 4714, unchanged audit | 3,3,4,2,2 | 15 | 13 gateway, detect | 47,783 | none |
| | 9101 | 3,3,4,2,2 | 24 | 13 capture | 77,940 | none |
| | 9102 | 3,3,7,2,2 | 9 | 12 record, camera, capture | 23,607 | none |
| | 9103 | 3,3,5,2,2 | 15 | 19, rolling upgrade | 49,229 | **B1** |
| | 9104 | 3,3,5,2,2 | 15 | 5, upgrade after a crash; the quota test | 16,097 | none |
| 0e948b8 | 9105 | 3,2,3,2,2 | 15 | 15 record, cluster | 42,093 | none |
| | 9106 | 3,3,6,2,2 | 9 | 15 control, camera | 23,579 | none |
| | 9107 | 3,3,6,2,2 | 15 | 14 gateway, detect | 44,259 | none |
| | 9108 | 1,1,2,1,1 | 6 | 15 of any kind | 13,631 | none |
| 833fe2a | 9109 | 3,3,6,2,2 | 24 | 11 capture | 75,641 | none |
| | 9110 | 3,3,5,2,2 | 15 | 19, rolling upgrade | 47,883 | none |
| | 9111 | 3,2,6,2,2 | 12 | 13 record | 35,213 | none |
| | 9112 | short tests, the audit under -race | 6 | 8 | 7,082 | none |
| 1ac3498 | 9103, after the fix of B1 | 3,3,5,2,2 | 15 | 19, rolling upgrade | 38,004 | none |
| | 9114 | the quota test | 4 | | | none |

Seed 4714 again paused `gateway-0` 3.9 s after `gateway-1`'s partition, and `late/read-failed` did not recur. 5b59b5c and 7ca9f11
address it. One pass is weak evidence, since that seed had also passed once before them.

### B1: an acknowledged alert was open again

After its restart, `gateway-0` showed an acknowledged alert as open, while `gateway-1` showed it as acknowledged. A capture node
had been killed 4.5 s after the acknowledgement. An owner and its standby can store one alert ID with capture times a few
milliseconds apart. An update was stored at the time of one copy, and looked up at the exact time of whichever copy a gateway had.

The run kept no data, so that cause is inferred. `TestUpdateAppliesToEveryCopyOfAnAlert` reproduces the symptom with it, at
717eac7 too. Fixed in 3f40e1c.

### Final run

`test/audit/run 2m 27301 9` ran once at 7c65294, alone on 32 vCPUs, in 189 s. **The run failed:** eight of its nine parts passed.

| seed | part | faults | frames compared | intrusions | writes | findings |
| --- | --- | --- | --- | --- | --- | --- |
| 27301 | capture | 14 | 72,729 | 237 | 326 | A note: 7 segments had no event when a capture node was cut off from both gateways. |
| 27302 | storage | 15 | 40,870 | 149 | 340 | none |
| 27303 | control | 14 | 24,039 | 96 | 363 | none |
| 27304 | gateway | 13 | 45,464 | 156 | 278 | none |
| 27305 | minimal | 13 | 13,449 | 60 | 225 | none |
| 27306 | short | 8 | 6,212 | 23 | 142 | none |
| 27307 | wide | 14 | 23,227 | 88 | 402 | none |
| 27308 | rolling upgrade | 19 | 38,788 | 132 | 354 | none |
| 27309 | upgrade after a crash | 5 | 12,968 | 43 | 102 | **`late/segment-event`**, twice |

Segments 3-1 and 4-1 of a `critical` camera had no event. They hold its first second after `reject_auth`, ended 1.7 s or more
before the upgrade, and were listed and read whole. Their epochs and times indicate imports, for which 717eac7 publishes no event
(added in 8a47a00). The check was wrong to require that of the previous release. **It was changed after this failure:** a missing event is a
note if the segment ended before the first node's upgrade. One run of seed 27309 then passed with 13,493 frames. It had no such
segment, so it did not exercise the change.

### Review of changed tests and tools

No scenario file of 717eac7 changed, and none of its test files was deleted. Added tests are not listed.

| change | as strict? | verdict |
| --- | --- | --- |
| Checker: `always_healthy.*` (6667bad) | Yes | New measures only. They omit cameras that recover from a fault, so they do not replace the promised ones. |
| Bench: `limit_uplink`, three new scenarios | Stricter | More faults. |
| Bench: simulators at nice -10 (d7d0147) | Yes | The cluster gets less CPU, and a late simulator still invalidates a run. Runs as root are not quite comparable with earlier ones. |
| Simulator: buffer sizes, reserved keyframe buffers (b247333, 722be42) | Yes | The same bytes and due times. The 2 ms grid (b95bf26) was removed again. |
| `compare` prints the cluster's problems | Yes | Only the error message changed. |
| `TestSlowDiskIsLeftEarlyWhileTheOthersAreLoaded`, 1.6 s to 2 s (4732d3d) | **No** | Loosened with the graylist factor, from 1.5 to 2; the commit message does not mention the test. Accepted: it is newer than 717eac7 and still fails with that release's factor of 3 (2.28 s). |
| `TestImportFillsOnlyFinalGaps`, 2 epochs to 3 (a2edbc1) | Yes | An early import now fills the final gaps. The count is exact, and an assertion was added. |
| GC percent test replaced (7639a7f) | Yes | Four equivalent heaps, with exact limits. |
| Analysis: `offerFrame` dispatches at once (27f2af9) | Yes | The assertions are the same. Tests that use this helper bypass the new 0.5 ms timer. |
| Protocol simulation: crashed nodes are down at once (91c2469) | For safety | Slightly optimistic about a handover's duration, since control needs time to notice. Paused and partitioned nodes still count as up. |
| Protocol simulation: a new fault, link bandwidth | Stricter | Each seed now draws other faults. The oracle is unchanged. |
| `TestListOfResolvedAlertsSkipsOpenOnes`, alerts 1 minute apart (3f40e1c) | Yes | Within the new margin, nothing would be skipped. |
| Reserved ports, new signatures, a mutex in a benchmark | Yes | No assertion changed. |

### Repeat after the last fixes

`test/audit/run 2m 27401 9` ran once, unchanged, at `e21feb9`, and passed all nine parts with 120 faults. Both upgrade parts noted two
segments without an event, each at the failover that precedes the upgrade. Someone other than its author reviewed the `upgradeStart`
rule: it exempts only segments that ended while every node ran the previous release, so it is as strict for the current one.

After one more fix, seed 27501 ran once at `9681b95` and passed all nine parts with 117 faults and no note.
Seed 27601 did the same at `39a7e04`, with 118 faults. That commit restores the lag limit that `4732d3d` had raised.

## Third audit

A model that wrote none of the product reviewed the changes from dfb58a1 to c6494c1. It then made the two fixes below, which
nobody else has reviewed.

### C1: looped video hid a gap

Matching by content assumed that the history holds two repetitions of a looped clip. A new camera or the 1 s read timeout leaves
less. With a 10 s clip and 11 to 16 s of history, a successor that started 3 s late matched the previous repetition, discarded
7 s of frames and left no gap. Found by reading, and shown by `TestLoopedVideoWithAShortHistoryDoesNotHideAGap`.
Since dcabe6e, one repeated keyframe disables the match. **Not fixed:** a history shorter than one repetition shows no loop.

### C2: superseded alerts delayed lists by state

Nobody resolves a superseded alert, so it stays in the indexes until it expires. Each list looked up its replacement, one after
another, and each lookup waits 10 ms for a silent record node. The route's timeout is 15 s. Since 26cfe0c, 16 lookups run at once,
so the cost is still linear. One run each, with 1,000 superseded alerts and three stores in one process on a loaded machine:

| record nodes | without the index | sequential | concurrent |
| --- | --- | --- | --- |
| All answer | 0.03 s | 0.81 s | 0.12 s |
| One is silent | 0.06 s | 11.8 s | 0.82 s |

Reading found no defect in the event restore, forwarding, suspicion, timekeeping, the consensus start or revocation.

### Review of the tests that no longer depend on the host's speed

No scenario file changed.

| change | as strict? | verdict |
| --- | --- | --- |
| Three gateway tests repeat a request until it has the capture node's report | **No** | They passed with `responsiveWait = 0`, and with a cached single-camera report. `TestFirstRequestHasTheCaptureNodesCurrentReport` fails for both. |
| `moveChecker` excuses a move after a gap in heartbeats | **No** | It also excuses a gap that the product causes. `TestFailingControlNodesDoNotDelayHeartbeats` bounds those, and fails with a 3 s `heartbeatTimeout`, as two older tests do. |
| `requireCall` repeats a control call after `DeadlineExceeded` | **No** | It accepted a client that gives up early. It now repeats only after 10 s. Not mutated. |
| The CLI test accepts any gap before the first segment | **No** | That included lost video, whose causes now fail it. Not mutated. |
| A request that expects 404 is repeated after 503 | Slightly weaker | Accepted: a lasting 503 fails. |
| A relayed transient event is repeated until it arrives | Slightly weaker | Accepted: such events may be lost. The ID is now checked in all three cases. |
| RTSP tests on a virtual clock | Stricter, except over TCP | Times must be within 5 ms, not 500 ms. The audit and the scenarios check them over TCP. |
| Replication, repair, simulator and checker tests on a virtual clock and one processor | Yes | The same assertions and seeds. Goroutines no longer run in parallel. |
| The successor's `recoveryTimeout` of one minute; waits for registration and heartbeats; the announced tampered segment | Yes | They establish preconditions. The default timeout is asserted. |
| Cluster tests run alone; the console benchmark streams all cameras | Yes | The limits are unchanged. |

Each tightened or new unit test passed 20 times under `-race`, beside busy loops and with SIGSTOP for 1 s of every 3 s. A first
attempt put 15 control clusters on three cores at a load average of 162, and was cut short. All 20 subtests of
`TestPartitionsOfTheLeaderMoveNoCamera` had failed by then, at `connectTimeout` during their setup. In the one log that was read,
the first election took 53 s. The repeat had ten cores.

### Runs

`test/audit/run 2m SEED 5 dfb58a1` ran twice with the product of 15daf8e, on 10 of 32 vCPUs of a machine that had other load.
The first run never requested `state=open` or `state=unresolved`, so `checkOpenAlertLists` was added before the second.

| seed | run | faults | frames compared | intrusions | result |
| --- | --- | --- | --- | --- | --- |
| 38101 | All nine parts | 116 | 279,228 | 1,000 | Passed. Notes: 21 segments had no event during two `partition-inbound/capture`. |
| 38111 | dfb58a1, only `partition-inbound/capture` | 7 | 48,307 | 132 | Passed, with the same note for 43 segments. It is not a regression. |
| 38112 | Upgrade after a crash, mutated to leave the index of open alerts empty | 5 | 14,445 | 46 | Failed as expected. Only the new check detected it. |
| 38201 | All nine parts | 111 | 276,219 | 973 | Passed, with 664 open alerts compared. Notes: 2 segments had no event during `partition-outbound/capture`; the machine stalled once for 0.4 s. |
| 38301 | All nine parts at once on 32 vCPUs, at 1af9829, after the last product change | 117 | 282,098 | 1,001 | Passed, with the same note for 2 segments. |

Segment events are not replayed, so a partitioned publisher can lose them. Those segments were listed and read whole.
No run injects a slow uplink or congestion, revokes a machine or requests a sustained disk measurement.

## Fourth audit

A model that wrote none of the product reviewed the changes from c013f5e to f0d319b. It found these by reading, and reproduced each.

| | finding | state |
| --- | --- | --- |
| D1 | A delivered alert vanished from a gateway's lists. After a restart, the gateway delivered another node's alert that covered it, and marked the stored one, which it had never received, as superseded (6c1c1a2). | Fixed in 9bb3cbe, with `TestAlertDeliveredBeforeAGatewayRestartStaysListed`. |
| D2 | A consumer that joins a gateway whose other consumers filter by camera misses segment events until the capture nodes have the wider selection, which takes one round trip (f0888a1). Before, only a gateway's first consumer had such a delay. | Open. These events are live only. |
| D3 | A congested first session without sender reports can be dated later than before (d434a28). In the mid-GOP case of `TestCongestedOpeningWithoutSenderReports`, the error is 40 ms if the camera's clock is 0 or 500 ms into a second, 980 ms at 950 ms, and 1,042 ms without `Date` headers. The test's limit is 41 ms. | A trade-off for cameras that start slowly. [Cameras](../docs/cameras.md#capture-time) has the rates. |

By reading only: a capture node of c013f5e rejects `SelectCameras` and sends every event, and the gateway repeats the call every 200 ms.
Reading found no defect in the claims, halved segments, segment phases, standby promotion, drains, import skew or the limit on relay attempts.

### Review of changed tests

No scenario or checker file changed.

| change | as strict? | verdict |
| --- | --- | --- |
| The congested sessions of `mediaclock` get a `PLAY` response with `Date` headers | **No** | The limits are the same, but the fixed cases get the most favorable clock phase (D3). |
| `computeMaxEarlyError` gets a response whose headers blame the network | Yes | That is the worst case for an early error. |
| Bench: `--console-shard-count` | Yes | The default is unchanged. Each camera and client still has one shard, one shard lists the alerts, one has the roaming consumer, and the evaluation follows the merge. Alert latency then excludes contention with the checker's reads, so figures should name the flag. |
| The import tests share their setup | Yes | The same assertions. One ignored parse error is now checked. |
| `nodetest` uses `memorynet`; `BenchmarkVideo` also disables the new limiter | Yes | No assertion changed. |

Each new unit test passed 10 times under `-race` on one core beside four busy loops. The four that then used the real clock also
passed 10 times with SIGSTOP for 2 s of every 2.7 s. The handover, relief and `Date` tests on a virtual clock passed 150 to 400 times each.

### Runs

No consumer of the audit filtered by camera, so no capture node applied a selection. `checkCameraFilters` was added first.
Halved segments, playback pacing, the choice of receivers and dating under congestion concern time, and got no check.
`test/audit/run 2m SEED 3 c013f5e` ran on 6 of 32 vCPUs of a machine that had other load.

| product | seed | run | faults | frames compared | intrusions | result |
| --- | --- | --- | --- | --- | --- | --- |
| 5d1b5fb | 49001 | One cluster, mutated so that a publisher keeps its first selection | 2 | 3,031 | 12 | Failed as expected. Only the new check detected it. |
| fae1486 | 49101 | All nine parts | 116 | 275,725 | 978 | Passed without a note. It did not trigger D1. |
| f0d319b | 49201 | All nine parts, because the product had changed | 121 | 273,970 | 992 | Passed. A note: 7 segments had no event during `partition/capture`. |
| 3fc231a | 49301 | All nine parts, once, on 8 vCPUs, after the changes below | 121 | 279,121 | 979 | Passed. Notes: 21 segments had no event during two partitions of a capture node. |

### Review of the last changes

19c7bf4 reverts 28533f5 exactly. 015ae1a removes the halved segments and their test, both newer than c013f5e.
3fc231a assumes that a camera without usable `Date` headers answers `PLAY` at once. Reading found no defect in them.

`TestCongestedOpeningWithoutSenderReports` is now at least as strict as at c013f5e: its three cases keep their limits, and run both without
and with the headers. No test of c013f5e is weaker. Two newer tests changed with the behavior: the case "late response without Date"
was deleted, because its error is now 960 ms, and three cases without usable headers expect the whole delay instead of zero.

| first sessions with an error above 0.5 s, of 10,000 | c013f5e, as documented | f0d319b, as documented | 3fc231a, measured |
| --- | --- | --- | --- |
| Next frame, no `Date` | 0.9% | 8.4% | 0.9% |
| Answers after 1 s, no `Date` | 21% | 8.3% | 21% |
| Next frame, with `Date` | 0.9% | 1.2% | 1.2% |

**D3 is fixed only for cameras without the headers.** With them, the mid-GOP case still has an error of 980 ms if the camera's second changes
between its two responses: at 6 of 100 clock phases, from 940 ms. The test uses phase 0.

## Fifth audit

A model that wrote none of the product, and changed none of it, audited the changes since 62b128f. Clusters ran five at a time on
10 exclusive vCPUs of a shared machine, with their data on a memory file system.

### Promises and their checks

| promise | check |
| --- | --- |
| P1: two copies, unchanged | Every segment that a client saw is in the final listing, and is read without each holder in turn. Frames equal the audit's own RTSP session. |
| P2: order, no silent hole, true causes | Segments and gaps tile the time since admission. Each missing frame has a gap, whose cause matches the fault and never changes. Times are within their stated error. |
| P3, P4: alerts in 3 s, lag under 5 s | Each intrusion in the simulator's log reaches every consumer and the lists. A second ID needs a failure of the owner, and `same_as` after a crash. |
| P5: no lost frame | Only a faulty camera, or one without a standby whose owner failed, may have a gap. |
| Reads are complete or fail; changes are durable and conditional | Real-time order of lists, exports, ranges, live view, writes and ETags. |
| Two of five record nodes; one of three racks | The parts `pairs`, `racks` and `recovery`. |
| No operator mistake deletes video; a loss is reported | `deletion`, `recovery`, `TestFullDisks` and `TestColdStartWithWrongClocks`. |
| Data of 62b128f opens, and an upgrade loses no frame | Both upgrade parts. |

Not checked: fsync, frame age, overload, slow links and disks, outputs, access by site, real detectors, and any target at scale.

### The operator faults against 62b128f

That release has no retention route, so an uncommitted adapter set the retention by flag, omitted the checks of new routes and
shortened two timeouts. Each fault ran once, alone. As a control, `pause/record` passed.

| fault | result at 62b128f |
| --- | --- |
| `mistype/retention`, `boot/image`, `step/clock` | Fail: acknowledged segments are deleted. |
| `move/disk` | Fails: the node creates its missing mount. |
| `fill/disk` | Fails: 205 failed reads, and no alarm within 8 s. |
| `clone/machine` | Fails: no problem is reported. |
| `kill/pair` | Fails: all 8 probes of the alert lists and the audit log, and 50 other reads. |
| `TestFullDisks` | Fails: an oversized hold is accepted, and adding disks under a quota leaves gaps. |
| `TestColdStartWithWrongClocks` | Fails with clocks 2 hours behind. |
| `add/disk` without a quota, `starve/capture` | Pass, so they show no improvement. |
| Racks, `lose/quorum`, `restore/backup` | Not run. |

### Findings

| | finding | cause | state |
| --- | --- | --- | --- |
| E1 | A camera's outage was `capture_failover` with `limit=2`, and `camera_unreachable` otherwise. | A page that ends at an import takes it for a new owner. Shown in a unit test; inferred for the runs. | Fixed in ac66ae3. `wide` passes with the failing seed 61311, and with 61011. |
| E2 | A segment list gave 503 once, as the control leader stopped. | A gap with an unsealed import was `unavailable` at once if control did not answer within 1 s. Shown in a unit test; inferred for the run. | Fixed in c62a720: the list waits up to 5 s, as for the end of the log. In a longer outage it still fails, since only control knows whether the import is visible. |
| E3 | A 503 said "fewer than 2 record machines are registered" in a cluster of eight. | A member was cut off while the event group formed, and a call that timed out listed no failed member. | Fixed in 2db5c4f: the error names the silent members. |
| E4 | A camera's outage of 6 s became `capture_failover` permanently. | A trial won as the camera returned. By reading, a candidate confirms a cause only if it saw the gap begin. | Changed in 9b90af5. |
| E5 | A successor, or a restarted owner, repeated an alert without `same_as`. | Alerts without an onset, or from one node name, never matched. | Fixed in 254adda and 8a005fc. |
| E6 | Two moves within 2 s repeated an alert, without a failure. | A node did not pass on its predecessor's alerts. | Fixed in 8a005fc. |
| E7 | With two record nodes down, the planner evacuated healthy capture nodes. | It blamed them for the storage wait. | Fixed in bc275bc. |
| E8 | A camera with a healthy owner and no standby had two linked IDs, 1 ms apart, with two record nodes down. So had a `critical` camera while another capture node was starved. | One failed poll of the owner made a standby or candidate publish. | [Fixed](alert-identity.md#second-alerts-beside-a-healthy-owner). |
| E9 | After a rack was killed, a segment was acknowledged on two machines of one rack. | A takeover counted a recovered segment's holders, and chose its second one, without their domains. | [Fixed](failure-domains.md#a-seal-acknowledges-too) in 9b3f945. `racks` does not show it with the failing seed 61309, 71009 or 71109. |

The documents permit two things that the audit reports as notes. With two record nodes down in different racks, some cameras acknowledge
nothing until one returns (9.3 s of lag). A camera that moves while its newest video is unreadable gets a `discontinuity` without a
missing frame.

The audit's own false findings, all corrected. Each correction permits more than the rule of 22f79da, and nobody else reviewed them.

- It failed two record nodes before the event group had five members.
- It did not know where repair had put copies.
- It required the majority to list an alert that was delivered inside a rack that was cut off.
- It rejected a linked second ID from a standby that was cut off, and from a move between releases.
- It rejected the `discontinuity` above.

### Review of changed tests

Scenario files and the checker's evaluation rules were read as diffs. Of the tests that kept their names, changed bounds were
extracted by a script. 163 test names of 62b128f are gone, most with their mechanisms. They were matched to replacements by name,
and only six were read.

| change | as strict? | verdict |
| --- | --- | --- |
| Scenario targets | Stricter | Alerts from 1,000 to 500 ms, failover gaps from 4 to 2.5 s. The memory target of `metro` now applies to every run. |
| Checker: causes, repeated frames, stored alerts, dead gateways (397b481) | Stricter | Every cause must be right, not one of them. |
| Checker: a time may be over 500 ms late during a fault of the camera or its owner | **No** | Accepted: it must be within the stated error, and can no longer be early. |
| Checker: a listed unproved join, a linked second ID, a single-session camera's gap | **No** | Accepted: the design states each, and the first two need a fault. |
| `TestCongestedOpeningWithoutSenderReports` replaced (471f886) | **No** | A limit of 41 ms became "within the stated error". The README lists this limit. |
| Record nodes in a subset, 17 to 36 (d3ce57b) | **No** | Accepted: it is the price of repair in 12 hours. |
| FIFO must delay a camera by 15 batches, not 20 | For the product | FIFO now has the same credit as DRR. |
| An idle cluster may commit the expiry time | Slightly weaker | The count is still bounded. |
| `TestDemotedOwnerWithAFullWindowKeepsReadingTheCamera` deleted | **No** | No replacement was found. Restored in 4ccfb8a. |
| `cannot-send` names the record nodes as the target (03aa7b6) | For frames and alerts; not for lag | Accepted: nothing can be acknowledged in that partition. |
| Checker: an alert matches an intrusion within its time error (41f0406, e20164a) | **No**, during a fault | Accepted: as for segments, and the stated error is now checked. |
| Checker: a single-session camera's move after a lost trial (40b09f4) | Slightly weaker | Accepted: the rule had missed a real change of owner. |

### Runs

No run of the current product found a lost or changed segment, a silent hole or a missed intrusion. The whole audit at 7264483 compared
357,192 frames and 1,302 intrusions. It preceded the changes for E1 and E4.

"Short tests" is `go test -race ./test/audit`. Other rows are `test/audit/run 2m SEED JOBS 62b128f PARTS`.

| commit | seed | parts | faults | findings |
| --- | --- | --- | --- | --- |
| 6f58880 | 1 | short tests | 19 | E1, E5 |
| 6f58880 | 61001 | all but `short` | 153 | E1, E2, E3, E5, E6, E7; six parts failed |
| 31801b9 | 61101 | `capture`, `short`, `racks`, `pairs`, upgrades | 71 | E5, E6, E7; two parts failed |
| f51ae75 | 1 | short tests, three times | 57 | All failed: E4 once, the removed user twice |
| eb6a2aa | 61101 | `capture`, `control`, `racks`, `recovery` | 45 | E8; one part failed |
| eb6a2aa | 1 | `TestRecoveryFaults`, three times | 18 | none |
| 1e2a406 | 61201 | `capture`, `control`, `racks`, `wide`, `rolling-upgrade` | 71 | none |
| 7264483 | 1 | short tests, three times | 57 | none; 112 to 117 s |
| 7264483 | 61301 | **all 13** | 164 | **Failed:** E1 in `wide`, E8 in `pairs`, E9 in `racks` |
| 067137e | 61301 | `racks`, `recovery` | 19 | **`racks` failed:** a failover gap of 5.0 s in the control leader's rack. The audit allowed 4 s; the target for that case is 6 s. |
| 1f1ac46 | 71001, 71101, 71201 | `racks` twice, `recovery` | 29 | none |
| 87230be | 61301, 61001 | `wide` twice, `control` | 42 | none |

### The removed user was a product fault

After a restore, a removed user existed until a record node reconnected (0.2 and 0.4 s). eb6a2aa gave that check 15 s after it had failed twice,
although the finding was true. 067137e [fixed it](revocation.md#credentials-after-a-restore). The check has no allowance again, and now also
judges the restored gateway's first reply.

## Sixth audit

A model that wrote none of the product, and changed none of it, audited the changes since cff4a10. Data was on a memory file system,
and the machine had other load.

### Promises that the audit did not check

| promise | change |
| --- | --- |
| P4: frame age under 3 s | The long audit follows the `analysis` events of every gateway. The age includes their delivery. |
| An output gets every alert at least once | The long audit has a webhook receiver, which needs each stored alert or one in its `same_as`. |
| A failover gap of 2.5 s, 4 s for a slow machine, and 6 s with the control leader | One limit of 4 s had served for all: too lax for a crash, and a false finding for a rack with the leader (5.0 s, seed 61309). Each fault now has its own. |
| Reads of other cameras and of alerts work while a capture node fails | Any capture fault had excused every failed read. It now excuses only that node's cameras. |

An executable that skipped 4 s of one camera's frames, and dropped another camera's webhooks, failed the two new checks (seed 81201).

Still not checked: fsync, overload and the sampling rates, slow links and disks, MQTT and a slow webhook, access by site, real detectors,
the counts of skipped frames, and any target at scale. Intrusions last 3 s, so no run has an object that stays through a failover for over 5 s.

### Review of the fifth audit's corrections

| correction | verdict |
| --- | --- |
| Faults wait for the event group's five members (31801b9) | Accepted. A new cluster does not survive two failures in its first seconds. |
| Repaired copies count as a camera's location (31801b9) | Accepted. It excuses only reads of cameras with a segment on both failed nodes. |
| An alert delivered inside a cut-off rack is listed only after the partition (31801b9) | Accepted. It must still be stored. |
| A `discontinuity` without a missing frame, while both copies are down (31801b9) | Accepted: the design requires it for an unreadable tail. |
| A linked second ID of a `critical` camera during any capture partition (31801b9) | **Too wide.** It now needs that camera's own standby to be cut off. The design allows a second ID only for a failed owner, but a standby cannot tell the two apart. |
| A linked second ID of any camera before an upgrade ends (f51ae75) | **Too wide.** The changelog states it for a camera that moves, which the check now requires. |
| 15 s for a removed user after a restore (eb6a2aa) | Not justified, and removed with the fix in 067137e. The check is now stricter than before it. |

### Review of changed tests

Every diff of a test, scenario or checker that removes a line was read.

| change | as strict? | verdict |
| --- | --- | --- |
| Three handover tests replaced by a simulation (9ee6ca1) | Stricter without a failure; **not** with one | It no longer required at most two IDs, or their link, and limited an event outage before a crash to 2 s. Both are restored for crashes and partitions, and 12,000 seeds pass. Pauses: F2. |
| Both checkers accept `possibly_same_as` as a link (9ee6ca1) | **No** | The same pairs pass, but such a pair is now two rows, two states and two messages. The design demands `same_as` after a crash, although its own rule cannot match an alert without an onset. Accepted, since one row could hide a person. The long audit now requires `same_as` for a `critical` camera, and counts the others: F3. |
| A successor's link is tested after a stay of 1 s, not 10 s; the case "continued elsewhere" is deleted (9ee6ca1) | **No** | The tests follow a removed feature. Someone who has stayed over 5 s alerts again without any link. |
| `TestFullDisks` judges whichever segment is evicted, not the oldest (847858a) | **No** | Changed by this audit after a failure: F1. |
| Status 404 for an alert that only a cut-off rack has delivered (add1e0b) | **No** | Changed by this audit after a failure of `racks`. The majority cannot know that alert, and it must still be stored. The repeat of that seed did not exercise the change. |
| `BenchmarkLimits` stops at 6,000 holds, not 100,000 (eab8089) | **No** | The step was added and removed within the hour. The documented limit is unmeasured. |
| Browser tests: setup calls are repeated three times after 503, a test has 300 s instead of 120 s, and playback 2 minutes instead of 30 s to pass the present (9b53e1a) | **No** | Accepted: they are not measurements, and a lasting failure still fails. |
| Browser tests: losses are acknowledged until the banner ends; a blended B-frame reads as its earlier second; the gap's player starts paused | Slightly weaker | Accepted. Frame steps now cross a segment boundary at every frame rate, which is stricter. |
| The model's red test picture has ten bright rows (0172f20) | Yes | It keeps the gain at 1. The expected values are unchanged. |
| Shards get the cameras of few owners (47945cb); `measureClock` repeats until its samples agree (7ce796c) | Yes | Each camera still has one shard. The checker loads the cluster less than before. |
| The alert simulation's nodes can list stored alerts (6f2f656); test event stores reserve their ports (a939625) | Yes | No assertion changed, and a simulation and a scenario of a slow standby were added. |
| `isAccepted` also needs a reply without an error; seals are checked for domains; outputs are checked for ETags | Stricter | |

### Findings

| | finding | cause | state |
| --- | --- | --- | --- |
| F1 | With every disk full, one of three nodes kept the run's first 36 s for as long as the test ran, while the two others evicted all later video. The loss was reported as `disk_full`. | From the logs: writers stopped offering segments to that node, and a node evicts only for an offered one. | Seen in 2 of 25 runs. [Fixed](deletion.md#the-order-between-nodes), and the test is strict again. |
| F2 | In 2,000 seeds of the handover simulation, a paused owner gave 435 persons a second ID: 48 matched by onset, 168 by position and 219 not at all. Seed 2169 gave one person three. | The resumed owner alerts on whoever is in the zone before it has heard its peers. | Open. Both checkers permit unlinked IDs after a pause. |
| F3 | In two runs of `capture`, 27 of 480 intrusions had several IDs, and 25 of those lacked `same_as`. | By reading: a successor without a standby has seen no onset. | As documented. |

### Runs

"Short tests" is `go test -race ./test/audit`. Other rows are `test/audit/run 2m SEED JOBS 62b128f PARTS`, on 10 vCPUs.

| commit | seed | parts | faults | findings |
| --- | --- | --- | --- | --- |
| b4f0e24, with the new checks | 81001 | `capture`, `recovery`, `pairs`, `wide` | 45 | none |
| 742f7ab | 81101 | `control`, `gateway`, `racks`, upgrades | | **No result.** All five clusters, two of them of 62b128f, were starved from their start and timed out. Each needed over 2 vCPUs, and browser tests ran on reserved ones. |
| 742f7ab | 81101 | `racks`, upgrades | 38 | `racks` failed with the 404 above. |
| add1e0b | 81101 | `control`, `gateway`, `racks` | 42 | none |
| add1e0b | 81301 | `capture`, `storage`, `minimal` | 43 | none |
| 0571550 | 1 | short tests, twice | 38 | `TestFullDisks` failed once: F1. |
| 847858a | 1 | `TestFullDisks`, 20 times | | none |
| 847858a | 1 | short tests, twice | 38 | none |

### Final run

`test/audit/run 2m 82001 6 62b128f` ran once at 2fe2d15, on 20 vCPUs. **The run failed:** 11 of its 13 parts passed. It had 159 faults,
and checked 367,712 frames, 1,328 intrusions, 80,581 frame ages, 1,298 webhook alerts and 3,502 writes. It found no lost or changed segment,
silent hole, missed or late alert, or lost write. 16 intrusions had a second ID, 11 of them without `same_as`.

| part | finding | cause |
| --- | --- | --- |
| `crash-upgrade`, `rolling-upgrade` | `late/failover`: gaps of 2.72 and 2.80 s | Both kills preceded the upgrade, so every node ran 62b128f. The new limit of 2.5 s was wrongly applied to that release. |
| `rolling-upgrade` | `alert-duplicated`: two linked IDs, 11 ms apart, one from each release | A capture node of 62b128f was being drained. Its moves began 3.52 s before the onset, and the narrowed rule looked back 3.5 s. That this camera was among them is inferred: no log names it. |
| `racks` | A note: 5.7 s of lag with two record nodes cut off in different racks | As documented. |

All three failures come from rules that this audit had tightened, and the rules of cff4a10 accept them. **Both rules were changed after the failure, and
not run again:** the release keeps its limit of 4 s, and a camera may move at any time of the fault. So no whole run has passed at this commit.

## Seventh audit

A model that wrote none of the code or tests repeated the final run, and reviewed the sixth audit's own corrections. It changed no test or limit.

### Run

`test/audit/run 2m 82001 6 62b128f` ran once at da7dc36, on 20 vCPUs. **The run failed:** 12 of its 13 parts passed, both upgrades among them. It had 158 faults,
and checked 367,168 frames, 1,320 intrusions, 80,013 frame ages, 1,293 webhook alerts and 3,385 writes. It found no lost or changed segment,
silent hole, missed or late alert, or lost write. 21 intrusions had a second ID, 14 of them without `same_as`; the rules permit 20. No whole run has passed yet.

| part | finding | state |
| --- | --- | --- |
| `control`, seed 82003 | `alert-duplicated`: a `critical` camera alerted twice for one intrusion as it returned from `reject_auth`. No capture node had failed. | **Open product fault**, G1. |
| `racks` | A note: up to 7.3 s of lag in the printed examples, with two record nodes cut off | As documented. It was 5.7 s at 2fe2d15. |
| `capture` | A note: no consumer received 18 `segment` events during `partition-outbound/capture` | As documented: these events are not replayed. |

G1: the camera accepted its password again at 05.2 s, and the intrusion lasted from 09.6 to 12.6 s. The first alert's frame is from 10.1 s and was published
1,342 ms later. The second's is from 12.0 s and was published after 2 ms. Neither has an onset or `same_as`, so they are two rows and two messages, linked only by
`possibly_same_as`. By reading, since no log names the nodes: the standby reconnected first, found the object in the zone, and raised its held alert after
`maxPeerLag`. The owner reconnected 1.9 s after it, and could not match an alert without an onset. The README and docs/alerts.md state a second alert
only for a failed, slow or partitioned capture node. The same seed passed this part at 2fe2d15, and da7dc36 changes no alert code.

### Review of the sixth audit's corrections

| change | was the old test wrong? | as strict for today's product? |
| --- | --- | --- |
| A gap of 4 s before an upgrade ends (c3f5be0) | Yes. The target of 62b128f was 4 s, and it measured 2.9 to 3.5 s. | Yes, for a failover. The rule goes by time and not by a node's release, but `upgrade/capture` permits no gap, and the only single kill precedes the upgrade. |
| A linked second ID for a move at any time of an upgrade's fault (c3f5be0) | Probably. The changelog permits it for a move between releases, but the camera's move was inferred. | **Not quite.** Only the upgrade parts are affected. There it also excuses a move between two upgraded nodes, which must repeat no alert, and an intrusion long before or after the move. |
| `TestFullDisks` judges any evicted segment (847858a) | **Only by the design**, which orders evictions within a node. P1 to P5 give no order, but docs/operate.md says "The oldest unheld video is evicted", and the old test checked that. | **No.** Cause, problem and hold are still checked. This test would now pass if the newest video were evicted first. F1 stays open, and that sentence is wrong across nodes. |
| Status 404 for an alert delivered in a cut-off rack (add1e0b) | Yes. Delivery never waits for storage, so the majority can lack that alert. It must still be stored. | **Not quite.** It also excuses an alert that the refusing gateway had delivered itself, since it reads only the first consumer's deliveries, and it lasts through the recovery after the partition. This run did not exercise it either. The reply, "does not exist or has expired", is untrue for such an alert. |

### Review of da7dc36

`TestSlowOwnerWhoseViewSkipsItsMoveStillTakesTheBlame` passes 20 of 20 runs with `-race`, and fails 10 of 10 on its last assertion without the call of
`reviseFinalGaps`. It requires a valid log, no lost frame and a `capture_stalled` event for that gap. It does not query the gap index, so the listed cause is not asserted.

The change is sound by reading: it applies the tick's own rule once more, under the same mutex, and a repeated revision publishes nothing. Two limits remain, both untested.
The move is fetched once, so the camera keeps the blame if that call fails. The call can also take 5 s, which delays the import of pending video, and a new
pipeline if the camera returns to that node.

## Eighth audit

A model that wrote none of the product, and changed none of it, reviewed da7dc36..fd78010.

### Runs

Each is one `test/audit/run 2m SEED 6 RELEASE`, with an executable of 62b128f, at fd78010 with the two narrowed rules below, on 20 vCPUs. Neither was repeated.

| seed | result | faults | frames | intrusions | frame ages | writes | permitted second IDs |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 82001 | **Passed**, all 13 parts | 158 | 366,711 | 1,319 | 80,051 | 3,397 | 17 |
| 83001 | **Failed:** `racks` has H1 and H2, and 12 parts passed | 158 | 364,569 | 1,304 | 80,539 | 3,218 | 24 |

Neither found a lost or changed segment, silent hole, missed or late alert, or lost write. 11 and 21 second IDs lacked `same_as`. The notes are as documented:
up to 6.0 s of lag with two record nodes down, 23 `segment` events that no consumer received, and one `discontinuity` of 1 ms.

### H1 and H2: etcd's connections stay silent after a partition

| | finding, seed 83009 | from the logs |
| --- | --- | --- |
| H1 | `alert-duplicated`: a `critical` camera raised two linked IDs, 1 ms apart. | A partition of the leader's rack, of 7.0 s, had healed 4.2 s earlier. |
| H2 | `late/failover`: five gaps after `kill/rack`, of 4.0 to 5.0 s in the printed examples. The target is 2.5 s. | A partition of another rack, of 7.4 s, had healed 3.6 s earlier. The leader was in neither rack, yet another was elected 3.3 s after the kill. |

etcd's peer sockets have no `TCP_RTO_MAX_MS` ([node-transport.md](node-transport.md)). A separate probe cut off one rack for those times in 12 new clusters. In all 12, `ss` showed
established etcd connections whose next retransmission was due about 6 s after the partition's end.

- **H1.** In 3 of 6 trials with the leader's rack, its capture node kept its former cameras for 6.3 to 6.6 s after the end, and otherwise for at most 1 s. By reading, its view comes
  from the outdated replica beside it, so it still publishes alerts, and the new owner has stopped polling it. That this node raised the second ID is inferred: no log names it.
- **H2.** In the 6 trials with a follower's rack, killing the other follower 3.6 s after the end caused an election each time. The first follower was reported as up, but was not yet part of a quorum.

**Both are open product faults**, in code that this range does not change. The proposed fix, which is untested, sets that option on etcd's accepted and dialed sockets.
A replica that is behind the leader should also end its watches.

### Findings of the review

| | finding | evidence | proposed fix |
| --- | --- | --- | --- |
| H3 | `WaitForAccessCopies` takes its revision from the gateway's view, and `waitForResult` ignores its own timeout. A gateway whose watch stalls for 10 s confirms a revocation that no record node need have (f96f2de). Record nodes of 62b128f also count as having stored it. | By reading | Call `SyncView` first, or use the write's revision. |
| H4 | A successor's wait for a silent predecessor's proof counts in its own `StorageWait` (49df4af). With enough such cameras, the planner would evacuate the healthy successor. | 1.96 s in the capture simulation, where 0.75 s is late. The evacuation is by reading. | Leave that wait out of `getRecordNodeWait`. |

Both are open. The review found no loss, missed alert or deadlock. Nodes of 62b128f get neither packed runs nor hold deltas, since they do not request them.

### New promises

| promise | does the audit check it? |
| --- | --- |
| Full nodes evict the oldest video first | For one camera's oldest segment |
| A gateway knows every alert that it has delivered | Yes, but no run had a 404 |
| An owner that reconnects after its standby repeats no alert | Yes, if an intrusion falls into that time |
| A resumed owner first hears its standby | No: unlinked IDs after a pause are still permitted |
| A confirmed revocation survives a restore | For one removed user. Not its 503. |
| Views have all holds, from deltas | For a few holds a camera. Not the limits. |
| A slow machine's record node is avoided; a predecessor with a full uplink is awaited; a gap that the standby shared keeps the camera's cause after a trial; `reported_at`; `event_member`; the budget of segment lists | No |

### Review of changed tests

| change | as strict? |
| --- | --- |
| `TestFullDisks` requires the oldest segment again; `TestOnlyARepeatedLiveWriteEvicts` checks the refusal (179d2d5) | Stricter |
| The handover simulation permits no third ID after a pause, and unlinked ones only within 0.8 s (1455263) | Stricter |
| `BenchmarkLimits` reaches 100,000 holds (90f116c) | Stricter |
| Types and names in the gap index, list budget and checker tests; reply delays and a modeled uplink in the capture tests | Yes: no assertion changed |

The tests added up to 5efd334 passed 10 of 10 runs with `-race` on busy cores. The three later ones use a virtual clock, and were only read. `TestFullDisks` is the likeliest
to fail by chance: it failed 1 of 75 runs before ab10457, and none of its author's 120 or these two since.

### Two narrowed rules

| rule | now | still too wide |
| --- | --- | --- |
| Status 404 for an alert from a cut-off rack (add1e0b) | The refusing gateway must not have delivered it to any consumer before the request. | It lasts through the recovery. |
| A linked second ID during an upgrade (c3f5be0) | One of the camera's owners in that fault must have run 62b128f. | It covers the whole fault. |

No document bounds either time, so neither was shortened. On constructed histories, each rule accepted the permitted case and rejected the other.

## Ninth audit

A model that wrote none of the product, and changed none of it, reviewed 04e9404..cdfe885. It ran `test/audit/run 2m 83001 6 RELEASE` once at cdfe885, with an executable of 62b128f, on 20 vCPUs.

| seed | result | faults | frames | intrusions | frame ages | writes | permitted second IDs |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 83001 | **Failed:** `crash-upgrade` has I1, and 12 parts passed | 159 | 368,519 | 1,309 | 81,040 | 3,228 | 27 |

It found no lost or changed segment, silent hole, missed or late alert, or lost write. 20 second IDs lacked `same_as`. The notes are up to 6.3 s of lag with two record nodes down,
and one `segment` event that no consumer received. `racks` passed without H1 and H2, but a seed does not fix the timing, so one run does not prove their fix.

### I1: `acknowledged_until` reports a provisional seal's limit

Seed 83013 had one `acknowledged-until-wrong`: 2.4 s after the cluster restarted, a camera reported a time at which no segment ends. It was 2.66 s after the end of its listed video.
Both gateways logged exactly that interval as unavailable, as they do for a provisional seal.

By reading, `Writer.PreviousEnd` includes the seal's `ExtendableUntil`, and `writeLog` stores it in `acknowledgedUntil` until the first acknowledgement. The API thus reports as saved
a time that was never acknowledged (P1). **This is an open product fault**, in lines that this range does not change. The proposed fix, which is untested, reports
`WriterStatus.AcknowledgedUntil`, which starts at the seal's `End`. The standby and the gap index read the same field, and the effect on them was not reviewed.

### Review

All by reading. The three new or changed tests passed 3 of 3 runs with `-race`.

| commit | result | remaining |
| --- | --- | --- |
| 8f2b6fa (H1, H2) | Sets the option on accepted sockets, on which etcd sends its Raft streams. | Dialed sockets and kernels before 6.15 keep the backoff, and an outdated replica still serves watches. [node-transport.md](node-transport.md) still excepts etcd. |
| a863bc7 (H3) | A stalled watch now gives status 503. | It has no test. Record nodes of 62b128f still count as having stored the revocation, which `countAccessCopies` does on purpose. |
| a1939da (H4) | Fixed and tested. | The storage wait before the proof's wait is discarded too. |
| cdfe885 (`over_rate`) | A lone keyframe no longer gives that cause. | While the spool is behind, the credit is 2 s of the declared bitrate. A camera that fills it above its contract in two or more runs gets a cause on the cluster's side until its token bucket is empty. |

## Repeat after the fix of I1

The fix's author ran the unchanged audit once at 991dae5, with seed 83001. **All 13 parts passed,** with 157 faults, 371,915 frames and 1,318 intrusions. The notes are up to 6.0 s of lag
with two record nodes down, and 16 `segment` events that no consumer received. A seed does not fix the timing, so this run may not have met a provisional seal. Nobody else reviewed that fix.
