# How to scrape a grid. The alert rules and the dashboard rely on the two job names.
global:
  scrape_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  # Provision with --admin-host, or run a local agent: these ports are on loopback by default.
  - job_name: meridian-replica
    static_configs:
      - targets: ["host1:8101", "host2:8101"]

  - job_name: meridian-gateway
    scheme: https
    tls_config:
      ca_file: /etc/prometheus/meridian-ca.pem
    authorization:
      credentials_file: /etc/prometheus/meridian.token # with the role view
    static_configs:
      - targets: ["gw1:7100", "gw2:7101"]
