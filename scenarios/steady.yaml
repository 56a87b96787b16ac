description: >
  No faults. 600 uneven cameras that average 4 + 1 Mbit/s, with the reference costs and retention
  running: a tenth of the reference load.
seed: 1
duration: 60s
cluster:
  retention: 20s
  machines:
    - {count: 3, roles: [control, gateway]}
    - {count: 3, roles: [capture]}
    - {count: 8, roles: [record]}
    - {count: 4, roles: [detect]}
  arguments:
    capture: [--encoder-slots=4]
    detect: [--workers=3]
cameras:
  count: 600
readers:
  alert_consumers: 20
  playbacks: 50
targets:
  - {measure: onset_to_alert_ms.max, max: 500}
  - {measure: onset_to_alert_ms.p99, max: 300}
  - {measure: recording_lag_ms.max, max: 2000}
  - {measure: frame_age_ms.max, max: 1000}
  - {measure: playback_errors, max: 0}
