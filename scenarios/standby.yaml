description: >
  Half of the cameras are critical, and their owners fail in the ways that control notices last.
seed: 5
duration: 110s
cluster:
  retention: 30s
  cost_scale: 0.1
  machines:
    - {count: 3, roles: [control, gateway, capture, record]}
    - {count: 1, roles: [capture, record, detect]}
    - {count: 2, roles: [record, detect]}
  arguments:
    detect: [--workers=1]
cameras:
  count: 24
  classes:
    - {name: platform, share: 0.5, bitrate_mbps: 1, gop: 2s}
    - {name: tunnel, share: 0.5, bitrate_mbps: 1, priority: critical, gop: 2s}
timeline:
  - {name: quick-restart, at: 8s, duration: 200ms, fault: kill, nodes: {select: busiest_writer}}
  - {name: leader-wipe, at: 22s, duration: 1800ms, fault: empty_disk, nodes: {select: control_leader, whole_machine: true}}
  - {name: storage-cut, at: 45s, fault: partition, duration: 8s, peers: {role: record}, nodes: {select: busiest_writer}}
  - {name: inbound-cut, at: 70s, fault: partition, duration: 7s, direction: inbound, nodes: {select: control_leader, whole_machine: true}}
  - {name: outbound-cut, at: 92s, fault: partition, duration: 7s, direction: outbound, nodes: {select: control_leader, whole_machine: true}}
