description: >
  F1, F2 and F3 on converged machines whose three nodes share one process, first one at a time and then together.
seed: 1
duration: 110s
cluster:
  retention: 20s
  machines:
    - {count: 3, roles: [control, gateway]}
    - {count: 8, roles: [capture, record, detect], cores: 5, shared_process: true}
cameras:
  count: 320
readers:
  alert_consumers: 20
  playbacks: 25
  spread_playbacks: true
timeline:
  - {name: F1, at: 5s, duration: 12s, fault: vanish, cameras: {share: 0.4}, spread: 2s}
  - {name: F2, at: 28s, duration: 15s, fault: slow_disk, nodes: {select: busiest_disk}}
  - {name: F3-slow, at: 52s, duration: 12s, fault: slow_detector, factor: 20}
  - {name: F3-hung, at: 54s, duration: 10s, fault: hang_detector}
  - {name: all-F1, at: 72s, duration: 12s, fault: vanish, cameras: {share: 0.134}, spread: 2s}
  - {name: all-F2, at: 78s, duration: 20s, fault: slow_disk, nodes: {select: busiest_disk}}
  - {name: all-F3-frozen, at: 78s, duration: 20s, fault: freeze, cameras: {share: 0.03}}
  - {name: all-F3-slow, at: 80s, duration: 18s, fault: slow_detector, factor: 20}
  - {name: all-F3-hung, at: 82s, duration: 16s, fault: hang_detector}
targets:
  - {measure: onset_to_alert_ms.max, max: 500}
  - {measure: onset_to_alert_ms.p99, max: 300}
  - {measure: recording_lag_ms.max, max: 2000}
  - {measure: frame_age_ms.max, max: 1000}
  - {measure: resume_ms.max, during: F1, max: 3000}
  - {measure: rss_growth_mib, during: F2, max: 128}
