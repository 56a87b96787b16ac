description: >
  Readers misbehave while a fifth of the cameras see an intrusion at once, on disks that are as
  slow to seek as hard disks.
seed: 1
duration: 50s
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
  playbacks: 50
timeline:
  - {at: 5s, duration: 38s, fault: limit_iops, iops: 150, nodes: {select: all}}
  - {at: 8s, duration: 35s, fault: stalled_consumers, count: 50}
  - {at: 10s, duration: 30s, fault: stalled_players, count: 100}
  - {at: 15s, duration: 25s, fault: unpaced_exports, count: 8}
  - {at: 22s, duration: 3s, fault: intrusion, cameras: {share: 0.2}}
  - {at: 24s, duration: 16s, fault: incident_playback, count: 200}
targets:
  - {measure: onset_to_alert_ms.max, max: 500}
  - {measure: onset_to_alert_ms.p99, max: 300}
  - {measure: recording_lag_ms.max, max: 2000}
  - {measure: frame_age_ms.max, max: 1000}
  - {measure: playback_errors, max: 0}
