description: >
  24,000 low-bitrate cameras on 592 converged machines in 16 racks with reduced costs, for an attached run. After the
  three named failures, two machines, the control leader and a rack fail in turn at full load.
seed: 1
duration: 200s
cluster:
  cost_scale: 0.01
  retention: 80s
  machines:
    - {count: 3, roles: [control], cores: 8}
    - {count: 3, roles: [gateway], cores: 4}
    - {count: 37, domain: rack-0, roles: [capture, record, detect], cores: 1, shared_process: true}
    - {count: 37, domain: rack-1, roles: [capture, record, detect], cores: 1, shared_process: true}
    - {count: 37, domain: rack-2, roles: [capture, record, detect], cores: 1, shared_process: true}
    - {count: 37, domain: rack-3, roles: [capture, record, detect], cores: 1, shared_process: true}
    - {count: 37, domain: rack-4, roles: [capture, record, detect], cores: 1, shared_process: true}
    - {count: 37, domain: rack-5, roles: [capture, record, detect], cores: 1, shared_process: true}
    - {count: 37, domain: rack-6, roles: [capture, record, detect], cores: 1, shared_process: true}
    - {count: 37, domain: rack-7, roles: [capture, record, detect], cores: 1, shared_process: true}
    - {count: 37, domain: rack-8, roles: [capture, record, detect], cores: 1, shared_process: true}
    - {count: 37, domain: rack-9, roles: [capture, record, detect], cores: 1, shared_process: true}
    - {count: 37, domain: rack-10, roles: [capture, record, detect], cores: 1, shared_process: true}
    - {count: 37, domain: rack-11, roles: [capture, record, detect], cores: 1, shared_process: true}
    - {count: 37, domain: rack-12, roles: [capture, record, detect], cores: 1, shared_process: true}
    - {count: 37, domain: rack-13, roles: [capture, record, detect], cores: 1, shared_process: true}
    - {count: 37, domain: rack-14, roles: [capture, record, detect], cores: 1, shared_process: true}
    - {count: 37, domain: rack-15, roles: [capture, record, detect], cores: 1, shared_process: true}
  arguments:
    record: [--disk-bandwidth=100MB] # machines that share a host cannot measure its disk at once
    detect: [--workers=1]
cameras:
  count: 24000
  classes:
    - {name: platform, share: 0.88, bitrate_mbps: 0.05, bitrate_variation: 0.3, sub_bitrate_mbps: 0.02, fps: 5, intrusion_interval: 2m}
    - {name: concourse, share: 0.1, bitrate_mbps: 0.15, bitrate_variation: 0.3, sub_bitrate_mbps: 0.02, fps: 5, intrusion_interval: 2m, priority: high}
    - {name: tunnel, share: 0.02, bitrate_mbps: 0.05, sub_bitrate_mbps: 0.02, fps: 5, intrusion_interval: 2m, priority: critical}
readers:
  alert_consumers: 200
  playbacks: 500
timeline:
  - {name: F1, at: 10s, duration: 15s, fault: vanish, cameras: {share: 0.1334}, spread: 2s}
  - {name: F2, at: 20s, duration: 20s, fault: slow_disk, nodes: {select: busiest_disk}}
  - {name: F3, at: 20s, duration: 20s, fault: freeze, cameras: {share: 0.01}}
  - {name: F3-slow, at: 20s, duration: 20s, fault: slow_detector, factor: 20}
  - {name: F3-hung, at: 25s, duration: 15s, fault: hang_detector}
  - {name: record-kill, at: 55s, duration: 15s, fault: kill, nodes: {role: record, whole_machine: true}, external: true}
  - {name: capture-kill, at: 90s, duration: 15s, fault: kill, nodes: {role: capture, whole_machine: true}, external: true}
  - {name: leader, at: 125s, duration: 15s, fault: power_loss, nodes: {select: control_leader, whole_machine: true}, external: true}
  - {name: rack, at: 155s, duration: 20s, fault: power_loss, nodes: {domain: rack-1}, external: true}
targets:
  - {measure: onset_to_alert_ms.max, during: leader, max: 500}
  - {measure: recording_lag_ms.max, during: leader, max: 2000}
  - {measure: onset_to_alert_ms.max, during: F1, max: 500}
  - {measure: onset_to_alert_ms.max, during: F2, max: 500}
  - {measure: recording_lag_ms.max, during: F2, max: 2000}
  - {measure: resume_ms.max, during: F1, max: 3000}
  - {measure: failover_gap_ms.max, during: record-kill, max: 2500}
  - {measure: failover_gap_ms.max, during: capture-kill, max: 2500}
  - {measure: failover_gap_ms.max, during: rack, max: 2500}
