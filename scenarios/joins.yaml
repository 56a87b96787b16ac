description: >
  Cameras change owner in the ways that make a join hard to prove: congested without sender reports, frozen as they
  move, dropping frames before packetizing, allowing one session, and with a standby that has just been replaced.
  No frame is repeated or missing without a gap, and every time is within its stated error.
seed: 1
duration: 64s
cluster:
  retention: 120s
  cost_scale: 0
  machines:
    - {count: 1, roles: [control, gateway]}
    - {count: 4, roles: [capture]}
    - {count: 4, roles: [record]}
    - {count: 1, roles: [detect]}
cameras:
  count: 36
  classes:
    - {name: no-reports, bitrate_mbps: 0.3, sub_bitrate_mbps: 0.05, behavior: {no_sender_reports: true}}
    - name: cached
      bitrate_mbps: 0.3
      sub_bitrate_mbps: 0.05
      gop: 2s
      behavior: {no_sender_reports: true, session_start: last_keyframe}
    - {name: dropping, bitrate_mbps: 0.3, sub_bitrate_mbps: 0.05, behavior: {drops_before_packetizing: true, drift_ppm: 100}}
    - {name: single, bitrate_mbps: 0.3, sub_bitrate_mbps: 0.05, behavior: {single_session: true}}
    - {name: critical, bitrate_mbps: 0.3, sub_bitrate_mbps: 0.05, gop: 4s, priority: critical}
timeline:
  - {name: plain-drain, at: 3s, duration: 8s, fault: drain, nodes: {name: capture-0}}
  - {name: congestion, at: 15s, duration: 16s, fault: congest, cameras: {share: 0.4}}
  - {name: congested-drain, at: 19s, duration: 8s, fault: drain, nodes: {name: capture-1}}
  - {name: freeze, at: 37s, duration: 4s, fault: freeze_video, cameras: {share: 0.4}}
  - {name: frozen-drain, at: 36800ms, duration: 7s, fault: drain, nodes: {name: capture-2}}
  - {name: standby-drain, at: 49s, duration: 8s, fault: drain, nodes: {name: capture-3}}
  - {name: owner-kill, at: 51s, duration: 5s, fault: kill, nodes: {name: capture-0}}
