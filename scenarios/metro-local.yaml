description: >
  6,000 low-bitrate cameras on the 160 machines of the reference layout, as processes on one
  machine with reduced costs. It tests whatever grows with the number of cameras and nodes.
seed: 1
duration: 90s
cluster:
  cost_scale: 0.01
  retention: 40s
  machines:
    - {count: 3, roles: [control, gateway], cores: 8}
    - {count: 27, roles: [capture], cores: 2}
    - {count: 80, roles: [record], cores: 1}
    - {count: 50, roles: [detect], cores: 1}
  arguments:
    capture: [--encoder-slots=4]
    record: [--disk-bandwidth=100MB] # 80 nodes cannot measure one disk at once
    detect: [--workers=1]
cameras:
  count: 6000
  classes:
    - {name: platform, share: 0.88, bitrate_mbps: 0.05, bitrate_variation: 0.3, sub_bitrate_mbps: 0.02, fps: 5, intrusion_interval: 2m}
    - {name: concourse, share: 0.1, bitrate_mbps: 0.15, bitrate_variation: 0.3, sub_bitrate_mbps: 0.02, fps: 5, intrusion_interval: 2m, priority: high}
    - {name: tunnel, share: 0.02, bitrate_mbps: 0.05, sub_bitrate_mbps: 0.02, fps: 5, intrusion_interval: 2m, priority: critical}
readers:
  alert_consumers: 20
  playbacks: 50
timeline:
  - {name: F1, at: 10s, duration: 15s, fault: vanish, cameras: {share: 0.1334}, spread: 2s}
  - {name: F2, at: 20s, duration: 20s, fault: slow_disk, nodes: {select: busiest_disk}}
  - {name: F3, at: 20s, duration: 20s, fault: freeze, cameras: {share: 0.01}}
  - {name: F3-slow, at: 20s, duration: 20s, fault: slow_detector, factor: 20}
  - {name: F3-hung, at: 25s, duration: 15s, fault: hang_detector}
  - {name: record-power-loss, at: 50s, duration: 8s, fault: power_loss, nodes: {select: busiest_disk}}
  - {name: capture-kill, at: 65s, duration: 8s, fault: kill, nodes: {select: busiest_writer}}
targets:
  - {measure: startup_ms, max: 15000}
  - {measure: onset_to_alert_ms.max, during: F2, max: 500}
  - {measure: recording_lag_ms.max, during: F2, max: 2000}
  - {measure: resume_ms.max, during: F1, max: 3000}
  - {measure: failover_gap_ms.max, during: capture-kill, max: 2500}
