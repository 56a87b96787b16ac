description: >
  24,000 low-bitrate cameras in 100 stations of three machines, 20 ms from a hub in two centres and a witness. 40 stations are
  cut off, and ten of them lose a machine meanwhile. A centre loses power during a wave of intrusions, and is still down when the
  40 return with their backlogs. It needs shards on several machines and an attached hub, or smaller --cells and --cameras.
seed: 4211
duration: 190s
cells:
  count: 100
  link_delay: 20ms
  link_mbps: 100
  hub:
    machines:
      - {count: 2, domain: centre-a, roles: [record, gateway]}
      - {count: 2, domain: centre-b, roles: [record, gateway]}
      - {count: 1, domain: centre-a, roles: [control]}
      - {count: 1, domain: centre-b, roles: [control]}
      - {count: 1, domain: witness, roles: [control, record], witness: true}
cluster:
  cost_scale: 0.1
  retention: 60s
  disk_quota: 1800MB
  machines:
    - {count: 3, roles: [control, capture, record, detect, gateway], shared_process: true}
cameras:
  count: 24000
  classes:
    - {name: platform, share: 0.94, bitrate_mbps: 0.1, bitrate_variation: 0.4, sub_bitrate_mbps: 0.03, fps: 5, keyframe_ratio: 4, intrusion_interval: 150s}
    - {name: concourse, share: 0.04, bitrate_mbps: 1, sub_bitrate_mbps: 0.1, fps: 10, intrusion_interval: 20s, priority: high}
    - {name: tunnel, share: 0.02, bitrate_mbps: 0.1, sub_bitrate_mbps: 0.03, fps: 5, keyframe_ratio: 4, intrusion_interval: 150s, priority: critical}
readers:
  alert_consumers: 4
  playbacks: 2
timeline:
  - {name: steady, at: 0s, duration: 15s, fault: observe}
  - {name: cut, at: 25s, duration: 60s, fault: cut_cell, cells: {share: 0.4}}
  - {name: machine-loss, at: 35s, duration: 20s, fault: power_loss, nodes: {select: busiest_writer, whole_machine: true}, cells: {share: 0.1}}
  - {name: old-alerts, at: 30s, duration: 20s, fault: alert_backlog, count: 5000, cells: {first: 1, count: 1}}
  - {name: peak, at: 64s, duration: 2s, fault: intrusion, cameras: {share: 0.1}}
  - {name: centre-loss, at: 65s, duration: 45s, fault: power_loss, nodes: {domain: centre-a}, hub: true, external: true}
  - {name: exports, at: 130s, duration: 20s, fault: unpaced_exports, count: 20, hub: true}
targets:
  - {measure: hub.added_latency_ms.max, during: steady, max: 200}
  - {measure: hub.added_latency_ms.max, during: machine-loss, max: 200}
  - {measure: hub.added_latency_ms.max, during: exports, max: 200}
  - {measure: failover_gap_ms.max, max: 6000}
