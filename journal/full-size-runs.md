# Full-size runs with the five mechanisms

## 6,000 cameras, `90fe682`, seed 2301

The figures are in docs/performance.md. The run started without a clean rehearsal: in the last one at 600 cameras, a VM stalled at 180 s and
was lost at 360 s, and the violations coincide with those times. Its 1.6 s alert on impaired links did warn of this run's 1.38 s.

The run is valid with the link faults' true times, and fails on two `duplicate_alert`s. Both pairs are linked by `same_as`. The checker
accepts that only around an injected failure of the camera's owner, and it was not changed.

- At 401.0 s, a normal camera. The second alert has no onset and came 0.86 s later. In that second the planner was moving cameras off a
  node for `storage_late`, with no fault injected. Probably the successor had not yet received the first alert in its predecessor's report.
- At 374.6 s, a critical camera, while another machine was paused. Both alerts have onsets, 167 ms apart, and were raised 313 ms apart.
  Probably the standby published. `slow-cpu.yaml` shows a second alert in one run of three, and is the place to reproduce it.

Neither cause is confirmed. The 1.38 s alert began 0.1 s after the links were capped, and the worst from 10 s later was 903 ms. That suggests the video
already in flight under the old send window. The RSS growth of 259 MiB was not traced.

## 24,000 cameras, `90fe682`, seed 2302

All 1,806 nodes started, and admission took 30 s. Before the first fault, cameras were already changing epochs and listings timed out. The worst lag
under F2 was 121 s. The run is invalid: all 24 checker shards and two simulators fell behind. It reported 66,316 segments not listed, 2,435 silent
holes, 2,132 losses of frames and 377 missed intrusions; how many are real is unknown. Record nodes used 68 cores and gateways 64, and one of each grew
by over 600 MiB. Nothing was traced. The first release was far better on as many hosts, so suspect the event group's load and the planner's trials.

Two changes since the passing rehearsal of 32 machines add work, by reading; neither is measured. `findReplicaHolder` lists and hashes every capture
node up to five times a second on each of them. `MaxMatchDistance` rose from 5 to 30 s, which widens every search for an alert's matches.

## A quarter of the design limit, `cff4a10`, seed 2501

5,840 cameras on 144 machines, 16 to each of 9 hosts. P1 to P5 held: the worst alert took 401 ms and the worst lag 1,841 ms. RSS grew by 138 MiB.
The hosts were 75 to 90% busy, with up to 30% of steal. A machine's capture, record and detect nodes used 0.15, 0.095 and 0.055 cores, and its share of the
tunnel about 0.1. So the event group, my first suspect, was not the cause of the collapse: its members spent 0.1 to 0.15 cores in the store.
The full run had saturated its hosts, and the planner's moves then added load.

## 24,000 cameras, `7f33d43`, seed 2604

600 machines, 10 to each of 60 hosts. **The timeline never began, so nothing was verified.** One of 27 shards sampled the cluster clock while the control
leader changed, 2 s after the cold start. Its replies disagreed by 24 ms and it exited, and the coordinator waited for it. A shard now samples again.
I had scripted the run to the end without a check between its steps, and waited another 200 s for a report that could not come. That took 86 core-hours
of the 105 that were left, so the run was not repeated.

What the logs show of the five minutes, without the checker's reads and the consoles: admission took 20 s, the median host was 54% busy, and there was no collapse.
Each change of a machine's liveness kept the leader's 8 cores about 75% busy for 2 s, against 40% otherwise. After the second of two kills the leader lost its
leadership, and the killed record node was declared down only after 9.7 s.

## Slow machines on 29 VMs, `7d29e3c`, seed 2601

Failed P3: a `critical` camera alerted twice, 3 s after its owner's machine was limited to 0.2 cores. That machine's earlier video was stored after 22.1 s, when
the limit ended, and its RSS grew by 168 MiB. It had spent its CPU on live sessions that were no longer its own. Every other target was met.

## The same at `2fe2d15`, seed 2605

No second alert, but it failed P2: one gap of 280 ms, between two imports of the node with the capped link, said `camera_stalled`. A node takes the blame for such
gaps on a tick that has seen its lost trial. This node's view went straight from owning the camera to not having it, and the pipeline ended without the move.
It now fetches the move and revises its gaps as it ends; `TestSlowOwnerWhoseViewSkipsItsMoveStillTakesTheBlame` reproduces the two imports. I rejected
distrusting every connectivity cause next to an import in the gap index, because standbys and drains import too, beside true faults of the camera.

The machine at 0.2 cores again stored its earlier video only after 22.8 s, although one host gives 6.2 s. Control heard it for 2 of the 20 s, and its record node
went on writing up to 40 MB/s. That is the likely consumer of its CPU; it was not profiled.

## The same at `da7dc36`, seed 2605

P1 to P5 held over 2.76 million frames and 3,995 intrusions. The figures are in docs/performance.md. The machine at 0.2 cores still missed two targets,
with 23.0 s and 165 MiB. This was the last run that the budget for machines allowed.
