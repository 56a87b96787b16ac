description: >
  Three capture machines run the reference costs. One keeps a third of a core, as beside two busy loops, and later
  another keeps a fifth.
seed: 1
duration: 85s
cluster:
  retention: 20s
  machines:
    - {count: 1, roles: [control, gateway]}
    - {count: 3, roles: [capture]}
    - {count: 4, roles: [record]}
    - {count: 2, roles: [detect]}
  arguments:
    capture: [--encoder-slots=4]
    detect: [--workers=2]
cameras:
  count: 125
timeline:
  - {name: third, at: 8s, duration: 20s, fault: limit_cpu, cores: 0.33, nodes: {name: capture-0}}
  - {name: fifth, at: 50s, duration: 20s, fault: limit_cpu, cores: 0.2, nodes: {name: capture-1}}
targets:
  - {measure: slow_machine.later_lag_ms.max, during: third, max: 5000}
  - {measure: slow_machine.earlier_lag_ms.max, during: third, max: 15000}
  - {measure: failover_gap_ms.max, during: third, max: 4000}
  - {measure: slow_machine.later_lag_ms.max, during: fifth, max: 5000}
  - {measure: slow_machine.earlier_lag_ms.max, during: fifth, max: 15000}
  - {measure: failover_gap_ms.max, during: fifth, max: 4000}
  - {measure: rss_growth_mib, max: 128}
