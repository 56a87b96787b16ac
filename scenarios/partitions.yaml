description: >
  Half of the cameras are critical, and the busiest capture machine is partitioned again and again.
seed: 5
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
chaos:
  count: 10
  interval: 6s
  faults:
    - {name: in, fault: partition, duration: 6s, direction: inbound, nodes: {select: busiest_writer, whole_machine: true}}
    - {name: out, fault: partition, duration: 6s, direction: outbound, nodes: {select: busiest_writer, whole_machine: true}}
    - {name: partial, fault: partition, duration: 6s, peers: {share: 0.5}, nodes: {select: busiest_writer, whole_machine: true}}
    - {name: storage, fault: partition, duration: 6s, peers: {role: record}, nodes: {select: busiest_writer}}
