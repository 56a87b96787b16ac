description: >
  Every machine captures, records and detects. One machine's link carries 100 Mbit/s each way for 25 s, as when
  a port renegotiates, where its 40 cameras need 200 Mbit/s in.
seed: 1
duration: 60s
cluster:
  retention: 20s
  cost_scale: 0.1
  machines:
    - {count: 1, roles: [control, gateway]}
    - {count: 6, roles: [capture, record, detect]}
  arguments:
    detect: [--workers=1]
cameras:
  count: 240
timeline:
  - {name: link, at: 10s, duration: 25s, fault: limit_link, mbps: 100, nodes: {name: capture-0}}
targets:
  - {measure: slow_machine.later_lag_ms.max, during: link, max: 5000}
  - {measure: slow_machine.earlier_lag_ms.max, during: link, max: 15000}
  - {measure: failover_gap_ms.max, during: link, max: 4000}
  - {measure: rss_growth_mib, during: link, max: 128}
