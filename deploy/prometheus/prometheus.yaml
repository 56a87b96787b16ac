# An example. List each node's metrics port: 7301 control, 7311 capture, 7321 record, 7331 detect, 7341 gateway.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yaml]
scrape_configs:
  - job_name: faircam
    static_configs:
      - targets: ["192.0.2.1:7301", "192.0.2.1:7341", "192.0.2.2:7311", "192.0.2.3:7321", "192.0.2.4:7331"]
