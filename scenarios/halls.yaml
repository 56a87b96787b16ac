description: >
  One of three halls loses power together with the control leader, on machines like those of a busy site. Each has one core,
  which the survivors need for recording and one sample a second, the disks take 50 ms to sync, and the control nodes are slow.
seed: 1
duration: 60s
cluster:
  retention: 25s
  disk_quota: 16GB
  machines:
    - {count: 3, roles: [control], cores: 2}
    - {count: 1, roles: [gateway]}
    - {count: 2, domain: hall-a, roles: [capture, record, detect], cores: 5}
    - {count: 2, domain: hall-b, roles: [capture, record, detect], cores: 5}
    - {count: 2, domain: hall-c, roles: [capture, record, detect], cores: 5}
cameras:
  count: 210
readers:
  alert_consumers: 6
  playbacks: 18
  spread_playbacks: true
timeline:
  - {name: cpus, at: 1s, fault: limit_cpu, cores: 1, exempts_no_camera: true,
     nodes: {role: capture, select: all, whole_machine: true}}
  - {name: disks, at: 1s, fault: slow_disk, sync_delay: 50ms, nodes: {role: record, select: all}}
  - {name: control, at: 1s, duration: 30s, fault: limit_cpu, cores: 0.15, nodes: {role: control, select: all}}
  - {name: hall, at: 10s, duration: 30s, fault: power_loss, silent: true, nodes: {domain: hall-a}}
  - {name: leader, at: 10s, duration: 30s, fault: kill, silent: true, nodes: {select: control_leader}}
targets:
  - {measure: failover_gap_ms.max, during: hall, max: 5000}
  - {measure: failover.first_acknowledgement_ms.max, during: hall, max: 8000}
