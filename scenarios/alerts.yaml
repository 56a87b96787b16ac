description: >
  Alerts at 200 consoles beside 500 playbacks, on the converged layout at a tenth of its size. F1, F2 and
  F3 together; the same with impaired links and readers of every event; then a gateway pauses and another dies.
seed: 1
duration: 120s
cluster:
  retention: 80s
  machines:
    - {count: 3, roles: [control]}
    - {count: 3, roles: [gateway]}
    - {count: 15, roles: [capture, record, detect]}
cameras:
  count: 600
readers:
  alert_consumers: 200
  playbacks: 500
timeline:
  - {name: together, at: 5s, duration: 25s, fault: observe}
  - {name: F1, at: 5s, duration: 12s, fault: vanish, cameras: {share: 0.1334}, spread: 2s}
  - {name: F2, at: 10s, duration: 20s, fault: slow_disk, nodes: {select: busiest_disk}}
  - {name: F3, at: 10s, duration: 20s, fault: freeze, cameras: {share: 0.01}}
  - {name: F3-slow, at: 10s, duration: 20s, fault: slow_detector, factor: 20}
  - {name: F3-hung, at: 15s, duration: 15s, fault: hang_detector}
  - {name: impaired, at: 40s, duration: 35s, fault: event_readers, count: 12}
  - {name: gateway-link, at: 45s, duration: 25s, fault: limit_link, mbps: 150, nodes: {name: gateway-1}, external: true}
  - {name: console-link, at: 45s, duration: 25s, fault: limit_link, mbps: 150, consoles: true, external: true}
  - {name: gateway-loss, at: 45s, duration: 25s, fault: lossy_link, direction: outbound, nodes: {name: gateway-2}, external: true}
  - {name: impaired-F1, at: 45s, duration: 12s, fault: vanish, cameras: {share: 0.1334}, spread: 2s}
  - {name: impaired-F2, at: 50s, duration: 20s, fault: slow_disk, nodes: {select: busiest_disk}}
  - {name: impaired-F3, at: 50s, duration: 20s, fault: freeze, cameras: {share: 0.01}}
  - {name: impaired-F3-slow, at: 50s, duration: 20s, fault: slow_detector, factor: 20}
  - {name: impaired-F3-hung, at: 55s, duration: 15s, fault: hang_detector}
  - {name: gateway-pause, at: 87s, duration: 6s, fault: pause, nodes: {name: gateway-1}, external: true}
  - {name: gateway-kill, at: 105s, duration: 6s, fault: kill, nodes: {name: gateway-2}, external: true}
targets:
  - {measure: onset_to_alert_ms.max, during: together, max: 500}
  - {measure: onset_to_alert_ms.p99, during: together, max: 300}
  - {measure: recording_lag_ms.max, during: together, max: 2000}
  - {measure: playback_mbps, during: together, min: 1200}
  - {measure: playback_start_ms.p99, during: together, max: 500}
  - {measure: rss_growth_mib.gateway, during: together, max: 128}
  - {measure: onset_to_alert_ms.max, during: impaired, max: 1000}
  - {measure: onset_to_alert_ms.max, during: gateway-pause, max: 1000}
  - {measure: onset_to_alert_ms.max, during: gateway-kill, max: 1000}
