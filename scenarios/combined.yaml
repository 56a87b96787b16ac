description: >
  F1 on 13% of the cameras, F2 and F3, together. The cameras return while the disk and the
  detectors are faulty.
seed: 1
duration: 60s
cluster:
  retention: 20s
  machines:
    - {count: 3, roles: [control, gateway]}
    - {count: 3, roles: [capture]}
    - {count: 8, roles: [record]}
    - {count: 10, roles: [detect]}
  arguments:
    capture: [--encoder-slots=4]
    detect: [--workers=5]
cameras:
  count: 600
readers:
  alert_consumers: 20
  playbacks: 50
timeline:
  - {name: F1-vanish, at: 10s, duration: 15s, fault: vanish, cameras: {share: 0.134}, spread: 2s}
  - {name: F2-slow-disk, at: 20s, duration: 25s, fault: slow_disk, nodes: {select: busiest_disk}}
  - {name: F3-frozen-feeds, at: 20s, duration: 25s, fault: freeze, cameras: {share: 0.03}}
  - {name: F3-slow-detector, at: 22s, duration: 23s, fault: slow_detector, factor: 20}
  - {name: F3-hung-detector, at: 25s, duration: 20s, fault: hang_detector}
  - {name: F3-crashed-detector, at: 27s, duration: 18s, fault: crash_detector}
targets:
  - {measure: onset_to_alert_ms.max, max: 500}
  - {measure: onset_to_alert_ms.p99, max: 300}
  - {measure: recording_lag_ms.max, max: 2000}
  - {measure: frame_age_ms.max, max: 1000}
  - {measure: resume_ms.max, during: F1-vanish, max: 3000}
  - {measure: rss_growth_mib, during: F2-slow-disk, max: 128}
