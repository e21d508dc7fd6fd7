rule_files: [alerts.yml]

scrape_configs:
  - job_name: shardline
    scrape_interval: 15s
    scheme: https
    tls_config:
      ca_file: /etc/prometheus/shardline-ca.pem
      server_name: shardline
    authorization:
      # The "token" from: shardline token create prometheus --role read-only
      # With `--space none` it can read no tuples, and gets no metrics of spaces or bags.
      credentials_file: /etc/prometheus/shardline-token
    static_configs:
      # List every node: a bag's metrics come only from the nodes that lead its shards.
      - targets: ["a:7400", "b:7400", "c:7400", "d:7400"]
