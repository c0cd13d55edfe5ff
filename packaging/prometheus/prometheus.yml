# Scrapes a Halvard cluster. Every gateway reports on every process, so list at least two.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: halvard
    # The addresses of `gateways` in client.toml.
    static_configs:
      - targets: ["gateway-a:7040", "gateway-b:7041"]
    # Off loopback, gateways speak HTTPS and need a token that may watch every instrument.
    # On loopback, users other than the cluster's own need just the token.
    # scheme: https
    # authorization: { credentials_file: /etc/prometheus/halvard.token }
    # tls_config: { ca_file: /etc/prometheus/halvard-authority.pem }
