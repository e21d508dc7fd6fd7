# Prometheus finds a node that its file does not name, though one of those that it names never answers.
shardline credentials create creds --addr 127.0.0.1:7400 >/dev/null
export SHARDLINE_CREDENTIALS=creds/admin.json
serve() { shardline serve --data "node$1" --listen "127.0.0.1:740$1" --credentials creds/node.json "${@:2}" &>"node$1.log" & }
serve 0 --found --replicas 1 --shards 4
await 'shardline token list &>/dev/null'
shardline token create prometheus --role read-only --space none --timeout 10m
grep -oP '"token": "\K[^"]+' prometheus.json >shardline-token
cp creds/ca.pem shardline-ca.pem
cp /run/deploy/prometheus/alerts.yml .
sed "s|/etc/prometheus|$PWD|; s|a:7400|127.0.0.1:7409|; s|[bc]:7400|127.0.0.1:7400|; s|15s|2s|" /run/deploy/prometheus/prometheus.yml >prometheus.yml
promtool check config prometheus.yml
prometheus --config.file prometheus.yml --storage.tsdb.path series --web.listen-address 127.0.0.1:9090 &>prometheus.log &

is() { [[ $(promtool query instant http://127.0.0.1:9090 "$1" 2>/dev/null) == *"=> $2 @"* ]]; }
await 'is "sum(up)" 1'
serve 1 --join 127.0.0.1:7400
await 'is "sum(up)" 2 && is "min(shardline_members)" 2'
expect 'is "count(up)" 2'

cat >rules.yml <<'YAML'
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="shardline", instance="a"}', values: 1x30}
      - {series: 'shardline_members{job="shardline", instance="a"}', values: 1x10 2x20}
      - {series: 'shardline_backup_age_seconds{job="shardline", instance="a"}', values: 30x10 90+60x20}
      - {series: 'shardline_backup_interval_seconds{job="shardline", instance="a"}', values: 60x20 0x10}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="ShardlineBackupLate"})', eval_time: 11m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="ShardlineBackupLate", alertstate="firing"})', eval_time: 18m, exp_samples: [{value: 1}]}
      - {expr: 'count(ALERTS{alertname="ShardlineBackupLate"})', eval_time: 25m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="ShardlineNodesNotScraped"})', eval_time: 9m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="ShardlineNodesNotScraped", alertstate="firing"})', eval_time: 20m, exp_samples: [{value: 1}]}
YAML
promtool test rules rules.yml
