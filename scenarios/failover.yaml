description: >
  One machine at a time fails or is taken out of service. The first three machines also run
  control, so that a capture node can die together with the control leader.
seed: 1
duration: 235s
cluster:
  retention: 30s
  machines:
    - {count: 3, roles: [control, gateway, capture]}
    - {count: 2, roles: [capture]}
    - {count: 6, roles: [record]}
    - {count: 4, roles: [detect]}
  arguments:
    capture: [--encoder-slots=4]
    detect: [--workers=2]
cameras:
  count: 200
readers:
  alert_consumers: 6
  playbacks: 10
timeline:
  - {name: record-power-loss, at: 5s, duration: 8s, fault: power_loss, nodes: {select: busiest_disk}}
  - {name: detect-pause, at: 20s, duration: 8s, fault: pause, nodes: {role: detect}}
  - {name: capture-kill, at: 35s, duration: 8s, fault: kill, nodes: {name: capture-3}}
  - {name: capture-pause, at: 55s, duration: 8s, fault: pause, nodes: {select: busiest_writer}}
  - {name: capture-partition, at: 75s, duration: 8s, fault: partition, nodes: {name: capture-4}}
  - {name: leader-machine-kill, at: 95s, duration: 10s, fault: kill, nodes: {select: control_leader, whole_machine: true}}
  - {name: drain, at: 120s, duration: 12s, fault: drain, nodes: {select: busiest_writer}}
  - {name: rolling-restart, at: 140s, duration: 45s, fault: rolling_restart}
  - {name: control-down, at: 200s, duration: 25s, fault: kill, nodes: {role: control, select: all}}
targets:
  - {measure: unrecorded_frames, during: record-power-loss, max: 0}
  - {measure: unrecorded_frames, during: detect-pause, max: 0}
  - {measure: failover_gap_ms.max, during: capture-kill, max: 2500}
  - {measure: failover_gap_ms.max, during: capture-pause, max: 2500}
  - {measure: failover_gap_ms.max, during: capture-partition, max: 2500}
  - {measure: failover_gap_ms.max, during: leader-machine-kill, max: 6000}
  - {measure: unrecorded_frames, during: drain, max: 0}
  - {measure: unrecorded_frames, during: rolling-restart, max: 0}
  - {measure: unrecorded_frames, during: control-down, max: 0}
  - {measure: playback_errors, during: control-down, max: 0}
