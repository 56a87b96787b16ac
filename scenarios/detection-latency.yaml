description: >
  Detectors run at 70% of their capacity of 400 frames/s per worker, with no faults.
seed: 1
duration: 30s
cluster:
  retention: 20s
  machines:
    - {count: 1, roles: [control, gateway]}
    - {count: 2, roles: [capture]}
    - {count: 4, roles: [record]}
    - {count: 2, roles: [detect]}
  arguments:
    detect: [--workers=2]
cameras:
  count: 224
  classes:
    - {name: platform, share: 0.9, bitrate_mbps: 3, bitrate_variation: 0.3, intrusion_interval: 10s}
    - {name: concourse, share: 0.1, bitrate_mbps: 13, bitrate_variation: 0.3, intrusion_interval: 10s}
readers:
  alert_consumers: 20
targets:
  - {measure: sample_to_alert_ms.p99, max: 50}
  - {measure: sampling_fps.normal, min: 4.9}
