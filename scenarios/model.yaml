description: >
  F1, F2 and F3 together on converged machines that record, decode every substream and run a person model. Set
  FAIRCAM_INFERENCE_MODEL_FILE to YOLOX-Nano, and FAIRCAM_ONNXRUNTIME_LIBRARY. Simulated video is cheaper to decode than a camera's.
seed: 1
duration: 60s
cluster:
  retention: 20s
  cost_scale: 0
  machines:
    - {count: 3, roles: [control, gateway]}
    - {count: 5, roles: [capture, record, detect], cores: 2, shared_process: true}
cameras:
  count: 150
  classes:
    - {name: platform, share: 0.9, detector: inference, bitrate_variation: 0.3}
    - {name: busy, share: 0.1, detector: inference, bitrate_mbps: 8, intrusion_interval: 8s}
readers:
  alert_consumers: 20
  playbacks: 10
timeline:
  - {name: F1-vanish, at: 10s, duration: 15s, fault: vanish, cameras: {share: 0.134}, spread: 2s}
  - {name: F2-slow-disk, at: 20s, duration: 25s, fault: slow_disk, nodes: {select: busiest_disk}}
  - {name: F3-frozen-feeds, at: 20s, duration: 25s, fault: freeze, cameras: {share: 0.03}}
  - {name: F3-slow-detector, at: 22s, duration: 23s, fault: slow_detector, factor: 20}
  - {name: F3-hung-detector, at: 25s, duration: 20s, fault: hang_detector}
targets:
  - {measure: onset_to_alert_ms.max, max: 1500}
  - {measure: recording_lag_ms.max, max: 2000}
