groups:
  - name: shardline
    rules:
      - alert: ShardlineNodeDown
        expr: up{job="shardline"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer. Start it again, or replace it."
      - alert: ShardlineNodesNotScraped
        expr: max by (job) (shardline_members) > count by (job) (up) or absent(up{job="shardline"})
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Prometheus does not know every node, so bags are missing from the metrics. Check its http_sd_configs."
      - alert: ShardlineShardsWithoutLeader
        expr: shardline_ready == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} knows no leader for some shard, so requests wait. Run `shardline status`."
      - alert: ShardlinePeersSilent
        expr: shardline_peers_down > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not hear from some nodes. Check them and the network."
      - alert: ShardlineSlow
        expr: shardline_slow > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is much slower than its peers and has given up its work. Run `shardline status` for the cause."
      - alert: ShardlineNeedsVouching
        expr: shardline_unvouched_replicas > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} rebooted and cannot check its disk against the other replicas. Run `shardline status`."
      - alert: ShardlineDiskFull
        expr: shardline_disk_full == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is near a full disk, so new tuples are refused. Take tuples, drop a space or add room."
      - alert: ShardlineCampaignStalled
        # The bag has jobs left, is claimed from, and none gets done. `for` should outlast your longest job.
        expr: >-
          sum by (job, space, bag) (shardline_bag_waiting + shardline_bag_claimed) > 0
          and sum by (job, space, bag) (shardline_bag_claimed + shardline_bag_done + shardline_bag_parked) > 0
          and sum by (job, space, bag) (shardline_bag_done) <= sum by (job, space, bag) (shardline_bag_done offset 1m)
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "No job of {{ $labels.bag }} in {{ $labels.space }} has finished for 30 minutes. Check the workers, and run `shardline status`."
      - alert: ShardlineBackupLate
        expr: min by (job) (shardline_backup_age_seconds) > 3 * max by (job) (shardline_backup_interval_seconds > 0)
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The last backup is {{ $value | humanizeDuration }} old, and drains wait for the next. Check `shardline backup --every`, or end the backups with `shardline backup --stop`."
      - alert: ShardlineUnstableLeaders
        expr: increase(shardline_elections_total[15m]) > 3 * (shardline_replicas + 1)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps winning elections. Look for a slow disk, a busy machine or a lossy network."
      - alert: ShardlineSlowWrites
        expr: histogram_quantile(0.99, sum by (instance, le) (rate(shardline_request_duration_seconds_bucket{op=~"out|finish|settle"}[5m]))) > 0.25
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} takes over 250 ms for one write in a hundred."
      - alert: ShardlineLoopSaturated
        expr: rate(shardline_turn_duration_seconds_sum[5m]) > 0.9
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is at its capacity. Add nodes, and use a keyed space."
      - alert: ShardlineNearConnectionLimit
        expr: shardline_connections > 0.9 * shardline_max_connections
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} will soon refuse clients. Raise its limit of open files or its memory, or add nodes."
      - alert: ShardlineCertificateExpiring
        expr: shardline_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has a certificate that ends within 30 days. Run `shardline credentials renew`."
