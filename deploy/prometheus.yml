# Scrapes a deployment made by `unidose init run` at the repository's root. Change
# the hosts and the path of the authority's certificate for your own.
global:
  scrape_interval: 5s
  evaluation_interval: 5s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: unidose-replica
    scheme: https
    tls_config: {ca_file: ../run/keys/ca.pem}
    # The target carries its cell too, so that an alert can name a cell that is wholly gone.
    honor_labels: true
    static_configs:
      - targets: ["127.0.0.1:7401", "127.0.0.1:7402", "127.0.0.1:7403", "127.0.0.1:7404", "127.0.0.1:7405"]
        labels: {cell: a}
  - job_name: unidose-shim
    static_configs:
      - targets: ["127.0.0.1:7461", "127.0.0.1:7462", "127.0.0.1:7463", "127.0.0.1:7464"]
