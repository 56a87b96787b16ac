# Every gateway reports the same faircam_cluster_* values, hence max().
groups:
  - name: faircam-cameras
    rules:
      - alert: FaircamCamerasNotRecording
        expr: max by (site) (faircam_cluster_cameras_not_recording) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: '{{ $value }} cameras of site "{{ $labels.site }}" are not recorded. See faircam camera list --failing.'
      - alert: FaircamCamerasNotAnalyzed
        expr: max by (site) (faircam_cluster_cameras_not_analyzed) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: '{{ $value }} cameras of site "{{ $labels.site }}" raise no alerts. See faircam camera list --failing.'
      - alert: FaircamRecordingLagHigh
        expr: max(faircam_cluster_max_recording_lag_seconds) > 5
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Video takes more than 5 s to reach two machines. Check the record nodes and the network.
      - alert: FaircamFrameAgeHigh
        expr: max(faircam_cluster_max_frame_age_seconds) > 3
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Analysis is more than 3 s behind, so alerts are late. Check the detect nodes.
      - alert: FaircamOutputFailing
        expr: max by (output) (faircam_output_failing_seconds) > 30
        labels: {severity: critical}
        annotations:
          summary: Output {{ $labels.output }} receives no events. See faircam output list.
      - alert: FaircamOutputRejectsEvents
        expr: increase(max by (output) (faircam_output_rejected_total)[10m:30s]) > 0
        labels: {severity: warning}
        annotations:
          summary: Output {{ $labels.output }} refused events. See faircam output refusals.
      - alert: FaircamCameraLosesVideo
        # A series appears with its first gap, which increase() does not count.
        expr: >-
          sum by (camera) (
          (faircam_capture_gap_seconds_total unless faircam_capture_gap_seconds_total offset 10m)
          and on (instance) (up offset 10m == 1 or time() - process_start_time_seconds < 600)
          or increase(faircam_capture_gap_seconds_total[10m])) > 60
        labels: {severity: critical}
        annotations:
          summary: Camera {{ $labels.camera }} lost over a tenth of the last 10 minutes. See faircam camera gaps.
  - name: faircam-storage
    rules:
      - alert: FaircamVideoLost
        expr: max by (cause) (faircam_cluster_unacknowledged_loss_seconds) > 0
        labels: {severity: critical}
        annotations:
          summary: Held or unexpired video is lost ({{ $labels.cause }}). See faircam loss list, and acknowledge it.
      - alert: FaircamSingleCopyVideo
        expr: sum(faircam_repair_single_copy_bytes) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Some video has one copy. Stop no record node until faircam status shows nothing to copy.
      - alert: FaircamDiskFailed
        expr: faircam_disk_failed == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Disk {{ $labels.directory }} on {{ $labels.instance }} has failed or hangs. Replace it.
      - alert: FaircamDiskFull
        expr: faircam_disk_full == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Disk {{ $labels.directory }} on {{ $labels.instance }} deletes video before its retention ends. Add space.
      - alert: FaircamDiskCorruption
        expr: increase(faircam_disk_corruptions_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: Disk {{ $labels.directory }} on {{ $labels.instance }} returned corrupt data. Plan to replace it.
      - alert: FaircamEventsDropped
        expr: increase(faircam_events_dropped_total[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: '{{ $labels.instance }} could not store events, such as alerts. Check the record nodes.'
  - name: faircam-cluster
    rules:
      - alert: FaircamNoControlLeader
        expr: absent(faircam_control_is_leader == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Recording continues, but failover and changes do not. Restore a majority of the control nodes.
      - alert: FaircamNoGateway
        expr: absent(faircam_cluster_sampling_fps)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No gateway reports, so operators get no alerts and the camera rules have no data.
      - alert: FaircamNodeNotScraped
        expr: up{job="faircam"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} gives no metrics, so the rules for its disks and events have no data.'
      - alert: FaircamNodesMissingFromScrapeConfig
        expr: count(max by (node) (faircam_cluster_node_info)) - count(up{job="faircam"}) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: '{{ $value }} nodes are not among the targets of job faircam. Add their metrics ports.'
      - alert: FaircamMachinesDown
        expr: >-
          count by (failure_domain) (max by (failure_domain, machine) (faircam_cluster_node_info{failure_domain!=""}
          and on (node) faircam_cluster_problem{kind="node_down"})) > 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: '{{ $value }} machines of {{ $labels.failure_domain }} are down. Check its power and switch.'
      - alert: FaircamClusterProblem
        expr: >-
          max by (kind, node) (faircam_cluster_problem{notice="false"}) * on (node) group_left (machine, failure_domain)
          max by (node, machine, failure_domain) (faircam_cluster_node_info)
          or on (kind, node) max by (kind, node) (faircam_cluster_problem{notice="false", kind!="cameras_not_recording"})
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The cluster reports {{ $labels.kind }} {{ $labels.node }}{{ with $labels.machine }} on {{ . }}{{ end }}. faircam status names the fix.
