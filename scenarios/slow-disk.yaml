description: >
  F2. One record node with 150 feeds takes 2 s for each fsync: at once, then gradually, then
  intermittently.
seed: 1
duration: 130s
cluster:
  retention: 20s
  machines:
    - {count: 3, roles: [control, gateway]}
    - {count: 3, roles: [capture]}
    - {count: 8, roles: [record]}
    - {count: 4, roles: [detect]}
  arguments:
    capture: [--encoder-slots=4]
    detect: [--workers=3]
cameras:
  count: 600
readers:
  alert_consumers: 20
  playbacks: 50
timeline:
  - {name: sudden, at: 10s, duration: 20s, fault: slow_disk, nodes: {select: busiest_disk}}
  - {name: gradual, at: 50s, duration: 20s, fault: slow_disk, nodes: {select: busiest_disk}, pattern: gradual}
  - {name: intermittent, at: 90s, duration: 21s, fault: slow_disk, nodes: {select: busiest_disk}, pattern: intermittent}
targets:
  - {measure: onset_to_alert_ms.max, max: 500}
  - {measure: onset_to_alert_ms.p99, max: 300}
  - {measure: recording_lag_ms.max, max: 2000}
  - {measure: frame_age_ms.max, max: 1000}
  - {measure: rss_growth_mib, during: sudden, max: 128}
  - {measure: rss_growth_mib, during: gradual, max: 128}
  - {measure: rss_growth_mib, during: intermittent, max: 128}
  - {measure: disk_reuse_ms, during: sudden, max: 15000}
  - {measure: disk_reuse_ms, during: gradual, max: 15000}
  - {measure: disk_reuse_ms, during: intermittent, max: 15000}
