description: >
  The reconnect storm with SD cards. 160 of 200 cameras vanish for 15 s, and each must have
  lost under 1 s of video once their cards are read. Live video keeps its targets meanwhile.
seed: 1
duration: 80s
cluster:
  retention: 100s
  machines:
    - {count: 1, roles: [control, gateway]}
    - {count: 3, roles: [capture, detect]}
    - {count: 4, roles: [record]}
cameras:
  count: 200
  classes:
    - {bitrate_mbps: 1, behavior: {sd_card: true}}
timeline:
  - {name: storm, at: 5s, duration: 15s, fault: vanish, cameras: {share: 0.8}, spread: 2s}
targets:
  - {measure: unrecorded_ms.max, max: 999}
  - {measure: onset_to_alert_ms.max, max: 500}
  - {measure: recording_lag_ms.max, max: 2000}
  - {measure: frame_age_ms.max, max: 1000}
