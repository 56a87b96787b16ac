description: >
  Every disk takes 400 ms per fsync under 150 feeds. The fault is shared, so no node is better than another.
seed: 1
duration: 45s
cluster:
  retention: 15s
  cost_scale: 0
  machines:
    - {count: 1, roles: [control, gateway]}
    - {count: 3, roles: [capture]}
    - {count: 4, roles: [record]}
    - {count: 1, roles: [detect]}
cameras:
  count: 300
timeline:
  - {name: all-disks, at: 8s, duration: 25s, fault: slow_disk, sync_delay: 400ms, nodes: {role: record, select: all}}
targets:
  - {measure: recording_lag_ms.max, during: all-disks, max: 5000}
  - {measure: unrecorded_frames, max: 0}
