description: >
  The machine of the control leader, which also captures and records, fails again and again. Half of
  the faults are partial partitions, in which the leader can keep its quorum and lose other nodes.
seed: 1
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
  count: 32
  classes:
    - {name: platform, share: 0.75, bitrate_mbps: 1}
    - {name: tunnel, share: 0.25, bitrate_mbps: 1, priority: critical}
chaos:
  count: 10
  interval: 6s
  faults:
    - &partial {name: partial, fault: partition, duration: 8s, peers: {share: 0.5}, nodes: &leader {select: control_leader, whole_machine: true}}
    - *partial
    - *partial
    - {name: partial-in, fault: partition, duration: 8s, direction: inbound, peers: {share: 0.5}, nodes: *leader}
    - {name: partial-out, fault: partition, duration: 8s, direction: outbound, peers: {share: 0.5}, nodes: *leader}
    - {fault: partition, duration: 6s, nodes: *leader}
    - {name: in, fault: partition, duration: 6s, direction: inbound, nodes: *leader}
    - {name: out, fault: partition, duration: 6s, direction: outbound, nodes: *leader}
    - {fault: kill, duration: 5s, nodes: *leader}
    - {fault: pause, duration: 5s, nodes: *leader}
