# The cluster is healthy for 10 minutes, and then everything fails.
rule_files: [alerts.yaml]
tests:
  - interval: 1m
    input_series:
      - {series: 'faircam_cluster_cameras_not_recording{instance="g1",site="Harbor"}', values: 0+0x10 800+0x10}
      - {series: 'faircam_cluster_cameras_not_recording{instance="g2",site="Harbor"}', values: 0+0x10 800+0x10}
      - {series: 'faircam_cluster_cameras_not_analyzed{site="Harbor"}', values: 0+0x10 800+0x10}
      - {series: 'faircam_cluster_max_recording_lag_seconds', values: 4.9+0x10 5.1+0x10}
      - {series: 'faircam_cluster_max_frame_age_seconds', values: 2.9+0x10 3.1+0x10}
      - {series: 'faircam_output_failing_seconds{output="dispatch"}', values: 5+0x10 60+0x10}
      - {series: 'faircam_output_rejected_total{output="dispatch"}', values: 2+0x10 3+0x10}
      - {series: 'faircam_cluster_unacknowledged_loss_seconds{cause="data_lost"}', values: 0+0x10 30+0x10}
      - {series: 'faircam_repair_single_copy_bytes', values: 0+0x10 1000+0x10}
      - {series: 'faircam_disk_failed{instance="r1",directory="/d1"}', values: 0+0x10 1+0x10}
      - {series: 'faircam_disk_full{instance="r1",directory="/d1"}', values: 0+0x10 1+0x10}
      - {series: 'faircam_disk_corruptions_total{instance="r1",directory="/d1"}', values: 4+0x10 5+0x10}
      - {series: 'faircam_events_dropped_total{instance="r1"}', values: 0+0x10 1+0x10}
      - {series: 'faircam_control_is_leader', values: 1+0x10 0+0x10}
      - {series: 'faircam_cluster_problem{kind="no_slack",notice="true"}', values: 1+0x10 1+0x10}
      - {series: 'faircam_cluster_problem{kind="node_down",node="r1-record",notice="false"}', values: _x11 1+0x10}
      - {series: 'faircam_cluster_sampling_fps', values: 5+0x10 stale}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 10m, exp_samples: []}
    alert_rule_test:
      - alertname: FaircamCamerasNotRecording
        eval_time: 17m
        exp_alerts:
          - exp_labels: {severity: critical, site: Harbor}
            exp_annotations:
              summary: '800 cameras of site "Harbor" are not recorded. See faircam camera list --failing.'
      - alertname: FaircamCamerasNotAnalyzed
        eval_time: 17m
        exp_alerts:
          - exp_labels: {severity: critical, site: Harbor}
            exp_annotations:
              summary: '800 cameras of site "Harbor" raise no alerts. See faircam camera list --failing.'
      - alertname: FaircamRecordingLagHigh
        eval_time: 17m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: Video takes more than 5 s to reach two machines. Check the record nodes and the network.
      - alertname: FaircamFrameAgeHigh
        eval_time: 17m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: Analysis is more than 3 s behind, so alerts are late. Check the detect nodes.
      - alertname: FaircamOutputFailing
        eval_time: 17m
        exp_alerts:
          - exp_labels: {severity: critical, output: dispatch}
            exp_annotations:
              summary: Output dispatch receives no events. See faircam output list.
      - alertname: FaircamOutputRejectsEvents
        eval_time: 17m
        exp_alerts:
          - exp_labels: {severity: warning, output: dispatch}
            exp_annotations:
              summary: Output dispatch refused events. See faircam output refusals.
      - alertname: FaircamVideoLost
        eval_time: 11m
        exp_alerts:
          - exp_labels: {severity: critical, cause: data_lost}
            exp_annotations:
              summary: Held or unexpired video is lost (data_lost). See faircam loss list, and acknowledge it.
      - alertname: FaircamSingleCopyVideo
        eval_time: 17m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: Some video has one copy. Stop no record node until faircam status shows nothing to copy.
      - alertname: FaircamDiskFailed
        eval_time: 17m
        exp_alerts:
          - exp_labels: {severity: critical, directory: /d1, instance: r1}
            exp_annotations:
              summary: Disk /d1 on r1 has failed or hangs. Replace it.
      - alertname: FaircamDiskFull
        eval_time: 17m
        exp_alerts:
          - exp_labels: {severity: critical, directory: /d1, instance: r1}
            exp_annotations:
              summary: Disk /d1 on r1 deletes video before its retention ends. Add space.
      - alertname: FaircamDiskCorruption
        eval_time: 17m
        exp_alerts:
          - exp_labels: {severity: warning, directory: /d1, instance: r1}
            exp_annotations:
              summary: Disk /d1 on r1 returned corrupt data. Plan to replace it.
      - alertname: FaircamEventsDropped
        eval_time: 17m
        exp_alerts:
          - exp_labels: {severity: critical, instance: r1}
            exp_annotations:
              summary: 'r1 could not store events, such as alerts. Check the record nodes.'
      - alertname: FaircamNoControlLeader
        eval_time: 17m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: Recording continues, but failover and changes do not. Restore a majority of the control nodes.
      - alertname: FaircamNoGateway
        eval_time: 17m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: No gateway reports, so operators get no alerts and the camera rules have no data.
      - alertname: FaircamClusterProblem
        eval_time: 17m
        exp_alerts:
          - exp_labels: {severity: warning, kind: node_down, node: r1-record}
            exp_annotations:
              summary: The cluster reports node_down r1-record. faircam status names the fix.
  - interval: 1m
    input_series:
      - {series: 'up{job="faircam", instance="a:7321"}', values: 0x20}
      - {series: 'faircam_cluster_node_info{node="a-record", machine="a", failure_domain="rack-1"}', values: 1x20}
      - {series: 'faircam_cluster_node_info{node="b-record", machine="b", failure_domain="rack-1"}', values: 1x20}
      - {series: 'faircam_cluster_problem{kind="node_down", node="a-record", notice="false"}', values: 1x20}
      - {series: 'faircam_cluster_problem{kind="node_down", node="b-record", notice="false"}', values: 1x20}
      - {series: 'faircam_capture_gap_seconds_total{camera="flapping", cause="camera_unreachable"}', values: 0+30x20}
    alert_rule_test:
      - alertname: FaircamNodeNotScraped
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, job: faircam, instance: "a:7321"}
            exp_annotations:
              summary: a:7321 gives no metrics, so the rules for its disks and events have no data.
      - alertname: FaircamNodesMissingFromScrapeConfig
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: 1 nodes are not among the targets of job faircam. Add their metrics ports.
      - alertname: FaircamMachinesDown
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: critical, failure_domain: rack-1}
            exp_annotations:
              summary: 2 machines of rack-1 are down. Check its power and switch.
      - alertname: FaircamClusterProblem
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, kind: node_down, node: a-record, machine: a, failure_domain: rack-1}
            exp_annotations:
              summary: The cluster reports node_down a-record on a. faircam status names the fix.
          - exp_labels: {severity: warning, kind: node_down, node: b-record, machine: b, failure_domain: rack-1}
            exp_annotations:
              summary: The cluster reports node_down b-record on b. faircam status names the fix.
      - alertname: FaircamCameraLosesVideo
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: critical, camera: flapping}
            exp_annotations:
              summary: Camera flapping lost over a tenth of the last 10 minutes. See faircam camera gaps.
  - interval: 1m
    input_series:
      - {series: 'up{instance="a"}', values: 1x20}
      - {series: 'up{instance="b"}', values: 0x11 1x8}
      - {series: 'faircam_capture_gap_seconds_total{instance="a", camera="first-gap"}', values: _x12 90x8}
      - {series: 'faircam_capture_gap_seconds_total{instance="b", camera="not-scraped-before"}', values: _x12 90x8}
      - {series: 'faircam_output_rejected_total{instance="a", output="dispatch"}', values: 2x11 stale}
      - {series: 'faircam_output_rejected_total{instance="b", output="dispatch"}', values: _x12 3x8}
    alert_rule_test:
      - alertname: FaircamCameraLosesVideo
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: critical, camera: first-gap}
            exp_annotations:
              summary: Camera first-gap lost over a tenth of the last 10 minutes. See faircam camera gaps.
      - alertname: FaircamOutputRejectsEvents
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, output: dispatch}
            exp_annotations:
              summary: Output dispatch refused events. See faircam output refusals.
