description: >
  Six racks of three converged machines store video with parity. The busiest record machine, which is an encoder, loses
  its disks, and later a whole rack does. Playbacks read through both, and no acknowledged frame may be missing.
seed: 1
duration: 130s
cluster:
  retention: 10m
  machines:
    - {count: 1, domain: rack-a, roles: [control, gateway]}
    - {count: 1, domain: rack-b, roles: [control, gateway]}
    - {count: 1, domain: rack-c, roles: [control, gateway]}
    - {count: 3, domain: rack-a, roles: [capture, record, detect]}
    - {count: 3, domain: rack-b, roles: [capture, record, detect]}
    - {count: 3, domain: rack-c, roles: [capture, record, detect]}
    - {count: 3, domain: rack-d, roles: [capture, record, detect]}
    - {count: 3, domain: rack-e, roles: [capture, record, detect]}
    - {count: 3, domain: rack-f, roles: [capture, record, detect]}
cameras:
  count: 150
  classes:
    - {name: platform, share: 0.9, bitrate_mbps: 1.5, bitrate_variation: 0.4}
    - {name: concourse, share: 0.1, bitrate_mbps: 4}
readers:
  alert_consumers: 6
  playbacks: 20
timeline:
  - {name: machine, at: 40s, duration: 10s, fault: empty_disk, nodes: {role: record, select: busiest_disk, whole_machine: true}}
  - {name: rack, at: 90s, duration: 15s, fault: empty_disk, nodes: {domain: rack-e}}
