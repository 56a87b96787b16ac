description: >
  Alerts beside more playback than the links carry. One gateway's link and one console machine's link
  are limited, another gateway loses 5% of the packets that it sends, and other clients take every event.
  Then a gateway pauses and another dies.
seed: 1
duration: 50s
cluster:
  retention: 30s
  cost_scale: 0.1
  machines:
    - {count: 1, roles: [control, gateway]}
    - {count: 4, roles: [gateway]}
    - {count: 2, roles: [capture, detect]}
    - {count: 3, roles: [record]}
cameras:
  count: 60
  classes:
    - {bitrate_mbps: 4, bitrate_variation: 0.3, intrusion_interval: 8s}
readers:
  alert_consumers: 20
  playbacks: 80
timeline:
  - {name: free, at: 0s, duration: 5s, fault: observe}
  - {name: impaired, at: 12s, duration: 20s, fault: event_readers, count: 10}
  # The first console machine plays from gateway-4, and the second from gateway-3.
  - {name: gateway-link, at: 12s, duration: 20s, fault: limit_link, mbps: 80, nodes: {name: gateway-3}}
  - {name: console-link, at: 12s, duration: 20s, fault: limit_link, mbps: 80, consoles: true}
  - {name: gateway-loss, at: 12s, duration: 20s, fault: lossy_link, direction: outbound, nodes: {name: gateway-2}}
  - {name: gateway-pause, at: 37s, duration: 4s, fault: pause, nodes: {name: gateway-2}}
  - {name: gateway-kill, at: 43s, duration: 3s, fault: kill, nodes: {name: gateway-3}}
targets:
  - {measure: onset_to_alert_ms.max, during: free, max: 500}
  - {measure: playback_start_ms.p99, during: free, max: 500}
  - {measure: onset_to_alert_ms.max, during: impaired, max: 1000}
  - {measure: playback_mbps, during: gateway-link, min: 120}
  - {measure: onset_to_alert_ms.max, during: gateway-pause, max: 1000}
  - {measure: onset_to_alert_ms.max, during: gateway-kill, max: 1000}
