description: >
  200 seeded random faults, one machine at a time, on machines that run several roles. The run lasts
  about 40 minutes; --chaos-count shortens it.
seed: 1
cluster:
  retention: 30s
  machines:
    - {count: 3, roles: [control, gateway, capture, record]}
    - {count: 1, roles: [capture, record, detect]}
    - {count: 2, roles: [record, detect]}
  arguments:
    capture: [--encoder-slots=4]
    detect: [--workers=1]
cameras:
  count: 60
readers:
  alert_consumers: 6
  playbacks: 5
chaos:
  count: 200
  interval: 6s
  faults:
    - {fault: kill, duration: 5s, nodes: {whole_machine: true}}
    - {name: kill-writer, fault: kill, duration: 1s, nodes: {select: busiest_writer}}
    - {name: kill-leader, fault: kill, duration: 5s, nodes: {select: control_leader, whole_machine: true}}
    - {name: kill-all-control, fault: kill, duration: 5s, nodes: {role: control, select: all}}
    - {fault: pause, duration: 5s, nodes: {whole_machine: true}}
    - {name: pause-writer, fault: pause, duration: 2s, nodes: {select: busiest_writer}}
    - {name: pause-leader, fault: pause, duration: 5s, nodes: {select: control_leader}}
    - {fault: power_loss, duration: 4s, nodes: {select: busiest_disk, whole_machine: true}}
    - {fault: old_disk, duration: 8s, cooldown: 10s, nodes: {whole_machine: true}}
    - {fault: empty_disk, duration: 3s, cooldown: 15s, nodes: {whole_machine: true}}
    - {fault: partition, duration: 6s, nodes: {whole_machine: true}}
    - {name: partition-inbound, fault: partition, duration: 5s, direction: inbound, nodes: {whole_machine: true}}
    - {name: partition-outbound, fault: partition, duration: 5s, direction: outbound, nodes: {whole_machine: true}}
    - {name: partition-partial, fault: partition, duration: 6s, peers: {share: 0.5}, nodes: {whole_machine: true}}
    - {name: partition-from-storage, fault: partition, duration: 6s, peers: {role: record}, nodes: {select: busiest_writer}}
    - {fault: terminate, duration: 6s, nodes: {whole_machine: true}}
    - {fault: drain, duration: 6s, nodes: {role: capture}}
    - {name: clock-forward, fault: clock_step, duration: 5s, step: 1m, nodes: {whole_machine: true}}
    - {name: clock-backward, fault: clock_step, duration: 5s, step: -1m, nodes: {whole_machine: true}}
    - {fault: slow_disk, duration: 6s}
    - {fault: hang_disk, duration: 5s}
    - {fault: sync_error, duration: 3s}
    - {fault: full_disk, duration: 4s}
    - {fault: flip_bit, duration: 2s, cooldown: 10s}
    - {fault: crash_detector, duration: 3s}
targets:
  - {measure: failover_gap_ms.max, max: 6000}
