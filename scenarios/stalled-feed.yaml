description: >
  F3. Feeds freeze in the middle of a frame while 50 detection workers are batching. Then one
  detector is 20 times slower, one hangs while it still sends heartbeats, and one crashes in a batch.
seed: 1
duration: 50s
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
timeline:
  - {at: 8s, duration: 30s, fault: freeze, cameras: {share: 0.05}}
  - {at: 15s, duration: 23s, fault: slow_detector, factor: 20}
  - {at: 22s, duration: 16s, fault: hang_detector}
  - {at: 29s, duration: 9s, fault: crash_detector}
targets:
  - {measure: onset_to_alert_ms.max, max: 500}
  - {measure: onset_to_alert_ms.p99, max: 300}
  - {measure: recording_lag_ms.max, max: 2000}
  - {measure: frame_age_ms.max, max: 1000}
