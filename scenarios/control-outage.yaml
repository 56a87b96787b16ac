description: >
  Every control node is down for 10 minutes. Recording, alerts and playback continue.
seed: 1
duration: 11m
cluster:
  retention: 30s
  machines:
    - {count: 3, roles: [control, gateway]}
    - {count: 3, roles: [capture]}
    - {count: 5, roles: [record]}
    - {count: 3, roles: [detect]}
  arguments:
    capture: [--encoder-slots=4]
    detect: [--workers=2]
cameras:
  count: 100
readers:
  alert_consumers: 6
  playbacks: 10
timeline:
  - {name: control-down, at: 20s, duration: 10m, fault: kill, nodes: {role: control, select: all}}
targets:
  - {measure: onset_to_alert_ms.max, max: 500}
  - {measure: onset_to_alert_ms.p99, max: 300}
  - {measure: recording_lag_ms.max, max: 2000}
  - {measure: frame_age_ms.max, max: 1000}
  - {measure: playback_errors, max: 0}
