description: >
  Three of five detectors fail, which leaves demand at twice the capacity. At the same time every
  camera's bitrate rises by half, and more cameras are offered.
seed: 1
duration: 60s
cluster:
  retention: 20s
  machines:
    - {count: 3, roles: [control, gateway]}
    - {count: 3, roles: [capture]}
    - {count: 6, roles: [record]}
    - {count: 5, roles: [detect]}
  arguments:
    capture: [--encoder-slots=4]
    detect: [--workers=1]
cameras:
  count: 320
readers:
  alert_consumers: 20
timeline:
  - {name: detection-overload, at: 10s, duration: 30s, fault: pause, nodes: {role: detect, count: 3}}
  - {at: 15s, duration: 25s, fault: bitrate_increase, factor: 1.5}
  - {name: offer, at: 20s, duration: 15s, fault: offer_cameras, count: 150}
targets:
  - {measure: jain_index, during: detection-overload, min: 0.98}
  - {measure: sampling_fps.min, during: detection-overload, min: 1}
  - {measure: sampling_fps.normal, during: detection-overload, max: 2.5}
  - {measure: frames_per_detector_core, during: detection-overload, min: 360}
  - {measure: sampling_recovery_ms, during: detection-overload, max: 5000}
  - {measure: refused_cameras, during: offer, min: 1}
  - {measure: recording_lag_ms.max, max: 2000}
