description: >
  Drains move critical cameras to nodes without their video, as rebalancing does. During each move the old
  writer fails, or a node that is the successor of some cameras and the standby of others.
seed: 1
duration: 150s
cluster:
  retention: 30s
  cost_scale: 0.1
  machines:
    - {count: 3, roles: [control, gateway]}
    - {count: 4, roles: [capture, record]}
    - {count: 2, roles: [record, detect]}
  arguments:
    detect: [--workers=1]
cameras:
  count: 32
  classes:
    - {name: tunnel, bitrate_mbps: 1, priority: critical, gop: 2s}
    - {name: depot, bitrate_mbps: 1, priority: critical, gop: 10s}
timeline:
  - {name: move-1, at: 14s, duration: 6s, fault: drain, nodes: {name: capture-0}}
  - {name: writer-storage, at: 14600ms, duration: 6s, fault: partition, peers: {role: record}, nodes: {name: capture-0}}
  - {name: move-2, at: 38s, duration: 6s, fault: drain, nodes: {name: capture-1}}
  - {name: successor-storage, at: 38600ms, duration: 6s, fault: partition, peers: {role: record}, nodes: {name: capture-2}}
  - {name: move-3, at: 62s, duration: 6s, fault: drain, nodes: {name: capture-3}}
  - {name: writer-outbound, at: 63200ms, duration: 6s, fault: partition, direction: outbound, nodes: {name: capture-3, whole_machine: true}}
  - {name: move-4, at: 86s, duration: 6s, fault: drain, nodes: {name: capture-0}}
  - {name: successor-peers, at: 85800ms, duration: 6s, fault: partition, peers: {role: capture}, nodes: {name: capture-1}}
  - {name: move-5, at: 110s, duration: 6s, fault: drain, nodes: {name: capture-2}}
  - {name: writer-kill, at: 110900ms, duration: 4s, fault: kill, nodes: {name: capture-2, whole_machine: true}}
  - {name: move-6, at: 134s, duration: 6s, fault: drain, nodes: {name: capture-1}}
  - {name: successor-pause, at: 135500ms, duration: 5s, fault: pause, nodes: {name: capture-3, whole_machine: true}}
