# 6,000 cameras on one machine

**Problem.** `metro-local.yaml` saturated 32 vCPUs and collapsed, with 51 s of recording lag. That probably needed other load on the
machine, as [the last comparison](#full-size) suggests.

Small runs below are proportional copies of the scenario on 6 vCPUs of a shared AMD EPYC VM.

## Where the CPU went

`perf record -g` at `717eac7`, with 1,125 cameras, 35 nodes and no faults: 5.6 cores.

| process | cores | largest parts |
| --- | --- | --- |
| capture | 1.50 | RTSP 0.40, replication transport 0.31, analysis links 0.13 |
| record | 1.41 | replication transport 0.61, disk reads 0.19, commits 0.14 |
| gateway | 1.20 | HTTP 0.49, replication transport 0.26 |
| simulator | 0.59 | socket writes 0.22 |
| checker | 0.50 | reads and audits 0.31, events 0.10 |
| detect | 0.35 | calibrated work 0.12 |
| control | 0.08 | |

Across all of them the Go scheduler took 0.52 cores and its monitor thread 0.25. No function had more than 5%. Trivial
functions such as `reflect.Value.Field` ranked high, which suggests cache misses; the VM has no counters to confirm it.

I expected fsyncs, heartbeats and status reports to matter. `fdatasync` was 0.04 cores, and capture's reports 0.02.

## Two feedback loops

**Gap queries.** A `/gaps` request with a hole asked all 80 record nodes. It also does so when the camera's status is late,
which it is on a busy gateway. After 800 cameras vanished, requests exceeded the checker's timeout and were retried. A copy with
15 record nodes hides this. Two full-size runs of the first 42 s, with 6 to 10 cores taken by other work:

| | retried requests | segments left unverified | violations |
| --- | --- | --- | --- |
| Every record node is asked | 4,055 | 137,071 | 4,466 |
| Only the holders are asked (`bb4418e`), and analysis requests are batched | 1 | 11,735 | 0 |

`c51f96e` let concurrent requests share one query instead. `5ffa92d` removed it, because asking the holders is cheaper. A
gateway whose announcements from the record nodes are over 1 s old still asks all of them.

**False failovers.** With 2,220 cameras on 6 cores, a starved capture node missed its heartbeats. Its 222 cameras went to nodes
that were as starved, and then nodes with 249 and 259 cameras were declared down. A second run had six such failovers. Heartbeats took 11 ms
at the median, 114 ms at p90 and 382 ms at p99 to arrive, and 1% of them were over 1 s apart.

The leader now smooths each node's heartbeat delay, and waits 5 s for a silent capture node while most are above 20 ms. The cost is
a gap that is 4 s longer when a machine really fails under overload. Counting recently late nodes was rejected on paper: a
partition or an election would then delay the next real failover.

| 3,000 cameras on 6 cores, one run each | capture nodes declared down | lost frames among those verified | verified frames |
| --- | --- | --- | --- |
| Timeout of 1 s | 7 | 2,420 | 48,579 |
| Timeout of 5 s under overload | 0 | 246 | 104,378 |

Both runs are invalid: the simulators were over 1 s late, and the observed lag reached 56 and 49 s. With 2,220 cameras and
both loops removed, sampling fell to 2.1 frames/s (3.9 for `critical`), the worst lag was 3.3 s, and no frame was lost or
camera moved. Frame age exceeded its 3 s by up to 0.35 s. The detectors' credit lowers the rate by itself, so no new signal was added.

That run also reported three frozen cameras as `capture_stalled`. Any pause of the capture node during a freeze was blamed
for all of it. A pause now explains only a loss that began at most 3 s before it.

## Fixed costs

667 cameras, three alternating rounds of 12 s at `b6b3eda`, each with one change removed. Other tenants moved the total
between 2.75 and 4.14 cores, so the figures are relative to the checker's CPU in the same run, which no change affects.

| version | capture | record | gateway | simulator |
| --- | --- | --- | --- | --- |
| All changes | 2.28, 2.25, 2.26 | 1.78, 1.91, 1.82 | 1.47, 1.55, 1.49 | 1.09, 1.00, 1.05 |
| Without raw system calls on sockets | **2.60, 2.55, 2.54** | **2.28, 2.03, 2.00** | 1.65, 1.55, 1.51 | 1.02, 1.03, 1.03 |
| Without a yield before each send batch | 2.36, 2.33, 2.26 | **2.14, 2.07, 1.93** | **1.62, 1.58, 1.60** | 1.00, 1.00, 1.00 |
| Each read asks the owner for its watermark | 2.39, 2.37, 2.28 | 2.05, 1.91, 1.84 | **1.66, 1.67, 1.58** | 0.98, 1.02, 1.00 |
| Without a 2 ms grid for the simulator's timers | 2.22, 2.29, 2.24 | 1.88, 1.93, 1.80 | 1.51, 1.52, 1.54 | 1.02, 1.10, 1.05 |

- An ordinary system call wakes Go's monitor thread, and a raw one does not. That thread fell from 0.063 to 0.016 cores on five capture nodes.
- The yield cut the record nodes' writes from 4,050 to 2,810 a second. Replies and watermark announcements of one commit
  then share frames, so the announcements were kept.
- The grid gained nothing here and was removed. At full size the simulators then took 3.5 cores instead of 3.0, so the small
  copy was misleading. It stays out, because it adds up to 2 ms to every measured alert.

Also tried, with 1,125 cameras, and not kept:

| option | result |
| --- | --- |
| Several small segments in one write | 3 to 22% fewer writes on capture nodes, and the same CPU in three rounds. These rounds overlapped other work on the same cores, and two of the nine runs failed; their reports were not kept. |
| Huge pages for the heaps (`MADV_COLLAPSE`) | 5.33 against 5.48 cores, with later alerts and 45 MiB more on each capture node; one run each |
| `GOGC=400` | 5.15 against 5.34 cores, and twice the gateway's RSS; one run each |

## Full size

At `9bdaaf0` on an idle VM, one run each. All three met every target.

| variant | busy cores | alert, max | lag under the slow disk | seconds that the vCPUs waited for the host |
| --- | --- | --- | --- | --- |
| As shipped | 25.1 | 601 ms | 1.61 s | 76 |
| Under `SCHED_BATCH` | 22.6 | 357 ms | 1.74 s | 13 |
| Recordings on tmpfs | 22.1 | 126 ms | 1.55 s | 1 |

The host's load differed too much to credit `SCHED_BATCH`, and small runs went both ways, so nodes keep the default policy.

I ran the old code on an idle VM only at the end, and **it passed too**. It missed one target by 5 ms.

| | `717eac7`, seed 1 | `8780115`, seeds 1, 2 and 3 |
| --- | --- | --- |
| all cameras recorded after | 7.2 s | 5.1, 4.4, 4.4 s |
| onset to alert, p99 | 640 ms | 154, 139, 140 ms |
| onset to alert under the slow disk, max | 1,005 ms | 284, 287, 275 ms |
| busy cores in `/proc/stat` | 26.6 | 22.9, 22.7, 22.5 |
| sum of the processes' cores | 25.4 | 25.3, 25.2, 25.1 |
| segments read a second time | 23,232 | 106,131, 106,121, 105,961 |
| seconds that the vCPUs waited for the host | 308 | 4, 1, 1 |

The old run waited far longer for its host, so this does not establish a gain in CPU or latency at full size. Control rose from
0.2 to 0.5 cores after `9bdaaf0`. The probable cause is `8a47a00`, with which a listing that has a gap reads the camera from control.

A copy with 84 nodes never started its cameras on 4 cores of which other work took most: control held five elections in 100 s.

## What grows with the cluster

Nothing that was measured on a data node grows in proportion; `docs/scale.md` has the table. A capture node's connections rise
until the cluster is larger than its subsets. The 600-camera run on separate machines had 8 record and 3 detect nodes, so it had
fewer connections and larger batches than the 6,000-camera run. That may explain part of their 17% difference in CPU, which
was not measured again.

A gateway's traffic from control grows by about 1.6 KB/s for each node. From the code, a record node that shares events with a node
outside its view fetches the whole node list once a minute.

## After the changes to failure detection and session opening

Seed 941, alternating on an idle machine. All six runs held the promises and met the targets.

| commit | cold start, s | lag under the slow disk, s | failover gap, s |
| --- | --- | --- | --- |
| dfb58a1 | 5.3, 4.3, 4.0 | 1.85, 1.76, 1.68 | 3.0, 3.2, 3.0 |
| 1af9829 | 4.5, 4.4, 4.1 | 1.75, 1.59, 1.71 | 3.2, 3.2, 3.0 |

`combined` with seed 931 on a disturbed host also held the promises in all six. Its alert p99 was 205, 422 and 349 ms at
dfb58a1, and 237, 496 and 208 ms at 15daf8e. The run with 496 ms also missed the 1 s frame age, by 30 ms.

Seed 951, alternating, after the changes to handovers and event selection: the lag under the slow disk was 2.24, 1.58 and 1.56 s at
c013f5e, and 1.86, 1.60 and 1.66 s at 3fc231a. The first run waited 109 s for its host. All six held the promises.
