description: >
  Three named racks, each with a control node, a gateway and three converged machines. One rack loses power, and
  later another is cut off while its cameras still reach it. Each counts as the failure of one machine.
seed: 1
duration: 110s
cluster:
  retention: 120s
  machines:
    - {count: 1, domain: rack-a, roles: [control, gateway]}
    - {count: 1, domain: rack-b, roles: [control, gateway]}
    - {count: 1, domain: rack-c, roles: [control, gateway]}
    - {count: 3, domain: rack-a, roles: [capture, record, detect]}
    - {count: 3, domain: rack-b, roles: [capture, record, detect]}
    - {count: 3, domain: rack-c, roles: [capture, record, detect]}
cameras:
  count: 240
  classes:
    - {name: platform, share: 0.85, bitrate_mbps: 3.5, bitrate_variation: 0.4}
    - {name: concourse, share: 0.05, bitrate_mbps: 12}
    - {name: tunnel, share: 0.1, bitrate_mbps: 4, priority: critical}
readers:
  alert_consumers: 12
  playbacks: 20
timeline:
  - {name: power-loss, at: 10s, duration: 25s, fault: power_loss, nodes: {domain: rack-b}, external: true}
  - {name: partition, at: 70s, duration: 25s, fault: partition, nodes: {domain: rack-c}, external: true}
# The gap is at most 2.5 s unless the rack has the control leader.
targets:
  - {measure: failover_gap_ms.max, during: power-loss, max: 6000}
  - {measure: failover_gap_ms.max, during: partition, max: 6000}
