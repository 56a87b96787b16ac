description: >
  The reference load on the reference layout, for an attached run. Steady state; F1, F2 and F3 in
  turn; all three together; the same with impaired links and readers of every event; a slow machine;
  then four machine failures. The operator performs the external entries.
seed: 1
duration: 450s
cluster:
  retention: 80s
  machines:
    - {count: 3, roles: [control, gateway]}
    - {count: 27, roles: [capture]}
    - {count: 80, roles: [record]}
    - {count: 50, roles: [detect]}
  arguments:
    capture: [--encoder-slots=4]
    detect: [--workers=4]
cameras:
  count: 6000
readers:
  alert_consumers: 200
  playbacks: 500
timeline:
  - {name: steady, at: 0s, duration: 25s, fault: observe}
  - {name: F1, at: 30s, duration: 15s, fault: vanish, cameras: {share: 0.1334}, spread: 2s}
  - {name: F2, at: 60s, duration: 20s, fault: slow_disk, nodes: {select: busiest_disk}}
  - {name: F3, at: 95s, duration: 20s, fault: freeze, cameras: {share: 0.01}}
  - {name: F3-slow, at: 95s, duration: 20s, fault: slow_detector, factor: 20}
  - {name: F3-hung, at: 100s, duration: 15s, fault: hang_detector}
  - {name: together, at: 130s, duration: 35s, fault: observe}
  - {name: all-F1, at: 130s, duration: 15s, fault: vanish, cameras: {share: 0.1334}, spread: 2s}
  - {name: all-F2, at: 140s, duration: 20s, fault: slow_disk, nodes: {select: busiest_disk}}
  - {name: all-F3, at: 140s, duration: 20s, fault: freeze, cameras: {share: 0.01}}
  - {name: all-F3-slow, at: 140s, duration: 20s, fault: slow_detector, factor: 20}
  - {name: all-F3-hung, at: 145s, duration: 15s, fault: hang_detector}
  - {name: impaired, at: 180s, duration: 45s, fault: event_readers, count: 6}
  - {name: gateway-link, at: 185s, duration: 30s, fault: limit_link, mbps: 150, nodes: {role: gateway}, external: true}
  - {name: console-link, at: 185s, duration: 30s, fault: limit_link, mbps: 150, consoles: true, external: true}
  - {name: gateway-loss, at: 185s, duration: 30s, fault: lossy_link, direction: outbound, nodes: {role: gateway}, external: true}
  - {name: impaired-F1, at: 185s, duration: 15s, fault: vanish, cameras: {share: 0.1334}, spread: 2s}
  - {name: impaired-F2, at: 195s, duration: 20s, fault: slow_disk, nodes: {select: busiest_disk}}
  - {name: impaired-F3, at: 195s, duration: 20s, fault: freeze, cameras: {share: 0.01}}
  - {name: impaired-F3-slow, at: 195s, duration: 20s, fault: slow_detector, factor: 20}
  - {name: impaired-F3-hung, at: 200s, duration: 15s, fault: hang_detector}
  - {name: slow-machine, at: 240s, duration: 25s, fault: limit_link, mbps: 100, nodes: {role: capture}, external: true, tolerance: 1s}
  - {name: record-power-loss, at: 290s, duration: 20s, fault: power_loss, nodes: {role: record, whole_machine: true}, external: true}
  - {name: capture-kill, at: 330s, duration: 20s, fault: kill, nodes: {role: capture, whole_machine: true}, external: true}
  - {name: detect-pause, at: 370s, duration: 20s, fault: pause, nodes: {role: detect, whole_machine: true}, external: true}
  - {name: leader-partition, at: 410s, duration: 20s, fault: partition, nodes: {select: control_leader, whole_machine: true}, external: true}
targets:
  - {measure: onset_to_alert_ms.max, during: together, max: 500}
  - {measure: onset_to_alert_ms.p99, during: together, max: 300}
  - {measure: recording_lag_ms.max, during: together, max: 2000}
  - {measure: playback_mbps, during: together, min: 1200}
  - {measure: playback_start_ms.p99, during: together, max: 500}
  - {measure: resume_ms.max, during: all-F1, max: 3000}
  - {measure: onset_to_alert_ms.max, during: impaired, max: 1000}
  - {measure: slow_machine.later_lag_ms.max, during: slow-machine, max: 5000}
  - {measure: slow_machine.earlier_lag_ms.max, during: slow-machine, max: 15000}
  - {measure: failover_gap_ms.max, during: slow-machine, max: 4000}
  - {measure: failover_gap_ms.max, during: capture-kill, max: 2500}
  - {measure: startup_ms, max: 15000}
