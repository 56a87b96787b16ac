description: >
  One encoder slot serves 30 cameras. Nine of them send ten times their declared bitrate, and half of all
  cameras keep reconnecting. It passes with DRR and fails with --scheduler fifo, which changes only the order
  in which each stage serves its queues.
seed: 1
duration: 30s
cluster:
  retention: 40s # above the lag of the bursting cameras, so that all their video is verified
  disk_quota: 3GB
  cost_scale: 2.5
  machines:
    - {count: 1, roles: [control, gateway]}
    - {count: 1, roles: [capture]}
    - {count: 4, roles: [record]}
    - {count: 1, roles: [detect]}
  arguments:
    capture: [--encoder-slots=1]
    detect: [--workers=2]
cameras:
  count: 30
  classes:
    - {name: platform, share: 1, bitrate_mbps: 4, bitrate_variation: 0.1, intrusion_interval: 10s}
timeline:
  - {name: burst, at: 5s, fault: burst, factor: 10, cameras: {count: 9}}
  - {name: flap, at: 5s, fault: flap, cameras: {count: 15}}
targets:
  - {measure: recording_lag_ms.max, max: 2000}
