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
