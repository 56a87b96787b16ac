description: >
  30 minutes of recurring faults that restart no process, so that a leak of memory, goroutines or
  descriptors accumulates.
seed: 1
duration: 30m
cluster:
  retention: 30s
  machines:
    - {count: 3, roles: [control, gateway]}
    - {count: 3, roles: [capture]}
    - {count: 6, roles: [record]}
    - {count: 3, roles: [detect]}
  arguments:
    capture: [--encoder-slots=4]
    detect: [--workers=2]
cameras:
  count: 100
readers:
  alert_consumers: 6
  playbacks: 10
chaos:
  count: 80
  interval: 12s
  faults:
    - {fault: vanish, duration: 8s, cameras: {share: 0.3}, spread: 2s}
    - {fault: freeze, duration: 8s, cameras: {share: 0.1}}
    - {fault: flap, duration: 10s, cameras: {share: 0.1}}
    - {fault: hang_handshake, duration: 8s, cameras: {share: 0.2}}
    - {fault: burst, duration: 6s, factor: 10, cameras: {share: 0.03}}
    - {fault: slow_disk, duration: 10s, nodes: {select: busiest_disk}}
    - {fault: hang_detector, duration: 8s}
    - {fault: pause, duration: 5s, nodes: {whole_machine: true}}
    - {fault: partition, duration: 6s, nodes: {whole_machine: true}}
    - {fault: drain, duration: 8s, nodes: {role: capture}}
    - {fault: stalled_consumers, duration: 10s, count: 20}
    - {fault: stalled_players, duration: 10s, count: 20}
targets:
  - {measure: rss_drift_percent, max: 10}
  - {measure: goroutine_drift_percent, max: 5}
  - {measure: descriptor_drift_percent, max: 5}
