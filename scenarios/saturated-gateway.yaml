description: >
  Exports saturate the first gateway, which has a fraction of a core. Every console follows two gateways, so its
  alerts must not slow down.
seed: 1
duration: 40s
cluster:
  cost_scale: 0.1
  machines:
    - {count: 3, roles: [control]}
    - {count: 3, roles: [gateway]}
    - {count: 4, roles: [capture, record, detect], cores: 2}
cameras:
  count: 60
  classes:
    - {name: platform, bitrate_mbps: 1, bitrate_variation: 0.3, sub_bitrate_mbps: 0.2, intrusion_interval: 10s}
readers: {alert_consumers: 30, playbacks: 60, spread_playbacks: true, redundant_alerts: true}
timeline:
  - {name: before, at: 1s, duration: 6s, fault: observe}
  - {name: exports, at: 13s, duration: 22s, fault: unpaced_exports, count: 100}
  - {name: saturated, at: 13s, duration: 22s, fault: limit_cpu, cores: 0.3, nodes: {name: gateway-0}}
targets:
  - {measure: onset_to_alert_ms.p99, during: saturated, max: 300}
  - {measure: onset_to_alert_ms.max, during: saturated, max: 500}
