description: >
  Converged machines keep 0.55 cores each, which suffices for recording and one sample a second, but not for five. First
  all six are limited, and later two. No camera is exempt.
seed: 1
duration: 85s
cluster:
  retention: 20s
  disk_quota: 12GB
  machines:
    - {count: 1, roles: [control, gateway]}
    - {count: 2, domain: hall-a, roles: [capture, record, detect], cores: 5}
    - {count: 2, domain: hall-b, roles: [capture, record, detect], cores: 5}
    - {count: 2, domain: hall-c, roles: [capture, record, detect], cores: 5}
cameras:
  count: 210
timeline:
  - {name: all, at: 5s, duration: 30s, fault: limit_cpu, cores: 0.55, exempts_no_camera: true,
     nodes: {role: capture, select: all, whole_machine: true}}
  - {name: third, at: 50s, duration: 30s, fault: limit_cpu, cores: 0.55, exempts_no_camera: true, nodes: {domain: hall-a}}
targets:
  - {measure: moves, max: 0}
