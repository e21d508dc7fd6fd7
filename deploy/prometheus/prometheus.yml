rule_files: [alerts.yml]

scrape_configs:
  - job_name: shardline
    scrape_interval: 15s
    scheme: https
    tls_config: &tls
      ca_file: /etc/prometheus/shardline-ca.pem
      server_name: shardline
    authorization: &token
      # Discovery in Prometheus 2.42 has no default for the type.
      type: Bearer
      # The "token" from: shardline token create prometheus --role read-only
      # With `--space none` it can read no tuples, and gets no metrics of spaces or bags.
      credentials_file: /etc/prometheus/shardline-token
    # A bag's metrics come only from the nodes that lead its shards, so every node must be scraped.
    # Each of these lists them all, and one that answers is enough.
    http_sd_configs:
      - {url: "https://a:7400/v1/targets", refresh_interval: 15s, tls_config: *tls, authorization: *token}
      - {url: "https://b:7400/v1/targets", refresh_interval: 15s, tls_config: *tls, authorization: *token}
      - {url: "https://c:7400/v1/targets", refresh_interval: 15s, tls_config: *tls, authorization: *token}
