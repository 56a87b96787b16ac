description: >
  Half of the cameras are critical and see an intrusion every 8 s. One capture machine loses most of its CPU, and later
  another most of its link, so that they are slow standbys of healthy owners. Each intrusion of those has one alert.
seed: 1
duration: 70s
cluster:
  retention: 20s
  machines:
    - {count: 1, roles: [control, gateway]}
    - {count: 5, roles: [capture, record, detect]}
  arguments:
    detect: [--workers=1]
cameras:
  count: 80
  classes:
    - {name: platform, share: 0.5, intrusion_interval: 8s}
    - {name: tunnel, share: 0.5, priority: critical, intrusion_interval: 8s}
timeline:
  - {name: cpu, at: 6s, duration: 20s, fault: limit_cpu, cores: 0.12, nodes: {name: capture-0}}
  - {name: link, at: 40s, duration: 20s, fault: limit_link, mbps: 40, nodes: {name: capture-1}}
