# Scrapes one node on this machine. Relative paths start at this file's directory.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files: [alerts.yml]

scrape_configs:
  # The alerts and the dashboard expect this job name.
  - job_name: qledger
    static_configs:
      - targets: ["127.0.0.1:8600"]
    # For a node with TLS and a tokens file:
    # scheme: https
    # tls_config: { ca_file: qledger-ca.pem }
    # authorization: { credentials_file: qledger-monitoring.token }
