description: >
  A capture node with 52 cameras keeps receiving them, and for 15 s nothing that it sends reaches the cluster. Later
  no capture node reaches a record node for as long, so no move can help and only a memory budget limits the growth.
seed: 1
duration: 75s
cluster:
  retention: 30s
  disk_quota: 20GB # The spools get a tenth, which holds 15 s of video. A default spool has 10 GB.
  cost_scale: 0.1
  machines:
    - {count: 1, roles: [control, gateway]}
    - {count: 3, roles: [capture]}
    - {count: 4, roles: [record]}
    - {count: 2, roles: [detect]}
  arguments:
    detect: [--workers=1]
cameras:
  count: 156
timeline:
  - {name: one-node, at: 8s, duration: 15s, fault: partition, direction: outbound, nodes: {name: capture-0}}
  - {name: every-node, at: 40s, duration: 15s, fault: partition, peers: {role: capture}, nodes: {role: record, select: all}}
targets:
  - {measure: failover_gap_ms.max, during: one-node, max: 2500}
  - {measure: rss_growth_mib, during: one-node, max: 128}
  - {measure: rss_growth_mib, during: every-node, max: 128}
  - {measure: unrecorded_frames, during: every-node, max: 0}
