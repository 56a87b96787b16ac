description: >
  Failures of more than one machine. All but one record node are down, so video waits in the
  spool and none is lost. Later every node is killed and the cluster restarts from cold.
seed: 1
duration: 80s
cluster:
  retention: 60s
  machines:
    - {count: 3, roles: [control, gateway]}
    - {count: 3, roles: [capture]}
    - {count: 5, roles: [record]}
    - {count: 3, roles: [detect]}
  arguments:
    capture: [--encoder-slots=4]
    detect: [--workers=2]
cameras:
  count: 100
timeline:
  - {name: storage-outage, at: 10s, duration: 8s, fault: kill, nodes: {role: record, count: 4}}
  - {name: cold-restart, at: 45s, duration: 3s, fault: cold_restart}
targets:
  - {measure: unrecorded_frames, during: storage-outage, max: 0}
