description: >
  The faults of the slow-machine scenarios, one after another, on the converged layout at a tenth of its size.
  It is meant for separate machines, where the operator performs the external entries.
seed: 1
duration: 205s
cluster:
  retention: 60s
  machines:
    - {count: 3, roles: [control]}
    - {count: 1, roles: [gateway]}
    - {count: 15, roles: [capture, record, detect]}
cameras:
  count: 600
timeline:
  - {name: link, at: 5s, duration: 25s, fault: limit_link, mbps: 100, nodes: {name: capture-1}, external: true, tolerance: 1s}
  - {name: cpu, at: 45s, duration: 20s, fault: limit_cpu, cores: 0.2, nodes: {name: capture-2}, external: true, tolerance: 1s}
  - {name: stations, at: 78s, duration: 15s, fault: shared_uplink, factor: 0.9, cameras: {sites: 2}}
  - {name: all-disks, at: 105s, duration: 20s, fault: slow_disk, sync_delay: 400ms, nodes: {role: record, select: all}}
  - {name: cannot-send, at: 140s, duration: 15s, fault: partition, direction: outbound, nodes: {select: busiest_writer}}
  - {name: capture-kill, at: 178s, duration: 12s, fault: kill, nodes: {name: capture-4, whole_machine: true}, external: true}
targets:
  - {measure: slow_machine.later_lag_ms.max, during: link, max: 5000}
  - {measure: slow_machine.earlier_lag_ms.max, during: link, max: 15000}
  - {measure: failover_gap_ms.max, during: link, max: 4000}
  - {measure: slow_machine.later_lag_ms.max, during: cpu, max: 5000}
  - {measure: slow_machine.earlier_lag_ms.max, during: cpu, max: 15000}
  - {measure: failover_gap_ms.max, during: cpu, max: 4000}
  - {measure: recording_lag_ms.max, during: all-disks, max: 5000}
  - {measure: failover_gap_ms.max, during: cannot-send, max: 2500}
  - {measure: rss_growth_mib, during: cannot-send, max: 128}
  - {measure: failover_gap_ms.max, during: capture-kill, max: 2500}
