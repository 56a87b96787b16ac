description: >
  Six stations of three machines each, 20 ms from a hub in two centres and a witness. Three stations are cut off, one of
  them loses a machine meanwhile, and another returns with the alerts of 72 hours. While those drain, video fills a
  fourth station's thin link, and a centre loses power. A cut exempts no camera.
seed: 1
duration: 210s
cells:
  count: 6
  link_delay: 20ms
  link_mbps: 100
  hub:
    machines:
      - {count: 1, domain: centre-a, roles: [control, record, gateway]}
      - {count: 1, domain: centre-a, roles: [record]}
      - {count: 1, domain: centre-b, roles: [control, record, gateway]}
      - {count: 1, domain: centre-b, roles: [record]}
      - {count: 1, domain: witness, roles: [control, record], witness: true}
cluster:
  retention: 40s
  machines:
    - {count: 3, roles: [control, capture, record, detect, gateway], shared_process: true}
cameras:
  count: 96
  classes:
    - {name: platform, share: 0.8, bitrate_mbps: 2, bitrate_variation: 0.4, sub_bitrate_mbps: 0.3, intrusion_interval: 10s}
    - {name: concourse, share: 0.08, bitrate_mbps: 8, sub_bitrate_mbps: 0.3, intrusion_interval: 8s}
    - {name: tunnel, share: 0.12, bitrate_mbps: 2, sub_bitrate_mbps: 0.3, intrusion_interval: 10s, priority: critical}
readers:
  alert_consumers: 4
  playbacks: 1
timeline:
  - {name: cut, at: 5s, duration: 40s, fault: cut_cell, cells: {count: 3}}
  - {name: machine-loss, at: 12s, duration: 20s, fault: power_loss, silent: true, nodes: {select: busiest_writer}, cells: {count: 1}}
  - {name: old-alerts, at: 10s, duration: 30s, fault: alert_backlog, count: 25000, cells: {first: 1, count: 1}}
  - {name: beside-backlog, at: 45s, duration: 40s, fault: observe}
  - {name: thin-link, at: 55s, duration: 30s, fault: limit_cell_link, mbps: 2, cells: {first: 3, count: 1}}
  - {name: exports, at: 55s, duration: 30s, fault: unpaced_exports, count: 4, hub: true, cells: {first: 3, count: 1}}
  - {name: centre-loss, at: 100s, duration: 30s, fault: power_loss, silent: true, nodes: {domain: centre-a}, hub: true}
  - {name: short-cut, at: 110s, duration: 8s, fault: cut_cell, cells: {first: 4, count: 1}}
  - {name: connected-machine-loss, at: 150s, duration: 20s, fault: power_loss, silent: true, nodes: {machine: machine-0}, cells: {first: 5, count: 1}}
targets:
  - {measure: hub.added_latency_ms.max, during: cut, max: 200}
  - {measure: hub.added_latency_ms.max, during: beside-backlog, max: 200}
  - {measure: failover_gap_ms.max, max: 6000}
