description: >
  A capture node sends about 170 Mbit/s of video, and its frames for analysis. One gets half of that rate.
  Later another, which has taken some of its cameras, gets about three quarters of what its video needs.
seed: 1
duration: 60s
cluster:
  retention: 30s
  cost_scale: 0.1
  machines:
    - {count: 1, roles: [control, gateway]}
    - {count: 4, roles: [capture]}
    - {count: 4, roles: [record]}
    - {count: 2, roles: [detect]}
  arguments:
    detect: [--workers=1]
cameras:
  count: 80
timeline:
  - {name: half, at: 15s, duration: 15s, fault: limit_uplink, mbps: 85, nodes: {name: capture-0}}
  - {name: three-quarters, at: 38s, duration: 15s, fault: limit_uplink, mbps: 150, nodes: {name: capture-1}}
