description: >
  Different cameras misbehave in different ways at the same time. Only the offenders may suffer.
seed: 1
duration: 55s
cluster:
  retention: 20s
  machines:
    - {count: 3, roles: [control, gateway]}
    - {count: 3, roles: [capture]}
    - {count: 8, roles: [record]}
    - {count: 4, roles: [detect]}
  arguments:
    capture: [--encoder-slots=4]
    detect: [--workers=3]
cameras:
  count: 600
readers:
  alert_consumers: 20
timeline:
  - {name: burst-10x, at: 8s, duration: 15s, fault: burst, factor: 10, cameras: {share: 0.02}}
  - {name: burst-20x, at: 25s, duration: 15s, fault: burst, factor: 20, cameras: {share: 0.01}}
  - {at: 8s, duration: 30s, fault: trickle, cameras: {share: 0.02}}
  - {at: 10s, duration: 30s, fault: flap, cameras: {share: 0.05}}
  - {at: 12s, duration: 25s, fault: hang_handshake, cameras: {share: 0.33}}
  - {at: 14s, duration: 20s, fault: malformed, cameras: {share: 0.02}}
  - {at: 14s, duration: 20s, fault: packet_loss, cameras: {share: 0.01}}
  - {at: 14s, duration: 20s, fault: endless_frame, cameras: {share: 0.01}}
  - {at: 16s, duration: 20s, fault: resend_old, cameras: {share: 0.02}}
  - {at: 16s, duration: 20s, fault: freeze_video, cameras: {share: 0.01}}
  - {name: clock-forward, at: 18s, duration: 15s, fault: camera_clock_step, step: 1h, cameras: {share: 0.01}}
  - {name: clock-backward, at: 18s, duration: 15s, fault: camera_clock_step, step: -1h, cameras: {share: 0.01}}
  - {at: 20s, duration: 15s, fault: backlog, cameras: {share: 0.08}}
  - {name: backlog-intrusion, at: 20s, duration: 3s, fault: intrusion, cameras: {same_as: backlog}}
  - {at: 22s, duration: 10s, fault: reject_auth, cameras: {share: 0.01}}
  - {at: 22s, duration: 10s, fault: resolution, cameras: {share: 0.01}}
  - {at: 22s, duration: 5s, fault: reboot, cameras: {share: 0.01}}
targets:
  - {measure: stale_alerts, during: backlog, min: 1}
  - {measure: onset_to_alert_ms.max, max: 500}
  - {measure: onset_to_alert_ms.p99, max: 300}
  - {measure: recording_lag_ms.max, max: 2000}
  - {measure: frame_age_ms.max, max: 1000}
