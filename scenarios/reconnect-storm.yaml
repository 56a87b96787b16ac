description: >
  F1. 800 of 1,000 cameras vanish without FIN or RST, then return within 2 s with aligned,
  oversized keyframes.
seed: 1
duration: 50s
cluster:
  retention: 15s
  machines:
    - {count: 3, roles: [control, gateway]}
    - {count: 5, roles: [capture]}
    - {count: 12, roles: [record]}
    - {count: 4, roles: [detect]}
  arguments:
    capture: [--encoder-slots=4]
    detect: [--workers=4]
cameras:
  count: 1000
readers:
  alert_consumers: 20
timeline:
  - {name: storm, at: 10s, duration: 15s, fault: vanish, cameras: {share: 0.8}, spread: 2s}
targets:
  - {measure: onset_to_alert_ms.max, max: 500}
  - {measure: onset_to_alert_ms.p99, max: 300}
  - {measure: recording_lag_ms.max, max: 2000}
  - {measure: frame_age_ms.max, max: 1000}
  - {measure: resume_ms.max, during: storm, max: 3000}
