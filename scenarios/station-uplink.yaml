description: >
  The cameras of two stations share uplinks that carry 90% of their video, so a second session only takes a share
  from the first. Meanwhile a capture machine dies. The other stations' cameras must not notice the congestion.
seed: 1
duration: 55s
cluster:
  retention: 20s
  cost_scale: 0.1
  machines:
    - {count: 1, roles: [control, gateway]}
    - {count: 4, roles: [capture]}
    - {count: 4, roles: [record]}
    - {count: 2, roles: [detect]}
  arguments:
    detect: [--workers=1]
cameras:
  count: 120
  per_site: 15
timeline:
  - {name: stations, at: 5s, duration: 35s, fault: shared_uplink, factor: 0.9, cameras: {sites: 2}}
  - {name: capture-kill, at: 28s, duration: 8s, fault: kill, nodes: {name: capture-3}}
targets:
  - {measure: failover_gap_ms.max, during: capture-kill, max: 2500}
  - {measure: rss_growth_mib, max: 128}
