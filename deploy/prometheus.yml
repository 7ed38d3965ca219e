# Prometheus for one Ruvo cluster. Put alerts.yml beside it, and list each node's listen.monitoring address.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

alerting:
  alertmanagers:
    - static_configs:
        - targets: [] # Such as "localhost:9093".

scrape_configs:
  # The alerts and the dashboard select this job name.
  - job_name: ruvo
    static_configs:
      - targets: ["10.0.0.1:7403", "10.0.0.2:7403", "10.0.0.3:7403"]
