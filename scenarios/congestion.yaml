description: >
  The camera network is congested while cameras change owner. Frames may be lost or late, but every
  recorded frame is unique and correctly timed, and every missing one is in the gap index.
seed: 1
duration: 70s
cluster:
  retention: 90s
  machines:
    - {count: 3, roles: [control, gateway]}
    - {count: 4, roles: [capture]}
    - {count: 4, roles: [record]}
    - {count: 2, roles: [detect]}
  arguments:
    detect: [--workers=2]
cameras:
  count: 100
  classes:
    - {name: platform, share: 0.15, bitrate_mbps: 1, sub_bitrate_mbps: 0.2, bitrate_variation: 0.3}
    - {name: depot, share: 0.25, bitrate_mbps: 0.5, sub_bitrate_mbps: 0.2, behavior: {buffer_duration: 10s}}
    - {name: concourse, share: 0.2, bitrate_mbps: 0.5, sub_bitrate_mbps: 0.2, fps: 15, gop: 2s}
    - {name: gate, share: 0.15, bitrate_mbps: 1, sub_bitrate_mbps: 0.2, behavior: {session_start: last_keyframe}}
    - {name: tunnel, share: 0.25, bitrate_mbps: 1.5, sub_bitrate_mbps: 0.2, fps: 30, priority: critical}
timeline:
  - {at: 2s, duration: 58s, fault: congest, cameras: {share: 0.8}}
  - {name: first-drain, at: 6s, duration: 10s, fault: drain, nodes: {select: busiest_writer}}
  - {name: capture-kill, at: 20s, duration: 6s, fault: kill, nodes: {select: busiest_writer}}
  - {name: second-drain, at: 32s, duration: 10s, fault: drain, nodes: {select: busiest_writer}}
  - {name: capture-partition, at: 46s, duration: 6s, fault: partition, nodes: {select: busiest_writer}}
