#!/usr/bin/env bash
# Measures continuous backups of three nodes on loopback: what an instant sends and costs, a campaign's rate with and
# without them, and a restore whose results are counted. It needs shardline and jq on the PATH.
#   bench/backups.sh [MILLIONS OF RESULTS] [SECONDS A CAMPAIGN] [SECONDS BETWEEN BACKUPS] [ROUNDS]
set -euo pipefail
millions=${1:-100} seconds=${2:-60} every=${3:-60} rounds=${4:-3} dir=$(mktemp -d)
cd "$dir"
trap 'kill $(jobs -p); wait 2>/dev/null; rm -rf "$dir"' EXIT
export SHARDLINE_ADDR=127.0.0.1:7400
shardline dev --data data >dev.log 2>&1 &
dev=$!

pattern='("result", ?int, ?int, ?float)'
awk 'BEGIN { for (i = 0; i < 1000000; i++) printf "%d,%d,%.4f\n", rand() * 1e9, i % 22, -12 * rand() }' >million.csv
add_million() { shardline load million.csv --as result --no-header --again >/dev/null 2>&1; }
for _ in $(seq "$millions"); do add_million; done

node_ticks() { for node in $(pgrep -P $dev); do cat /proc/"$node"/stat; done | awk '{ ticks += $14 + $15 } END { print ticks }'; }
timed_backup() { # NAME
  local TIMEFORMAT='%R %U %S' before took
  before=$(node_ticks)
  took=$({ time shardline backup history --json >taken.json; } 2>&1)
  echo "$1 $took $(($(node_ticks) - before)) $(jq -r '"\(.new_bytes) \(.bytes)"' taken.json)" |
    awk '{ printf "%-10s %.2f s, CPU %.2f s in the command and %.2f s in the nodes, sent %.1f of %.0f MB (%.2f%%)\n", $1, $2, $3 + $4, $5 / 100, $6 / 1e6, $7 / 1e6, 100 * $6 / $7 }'
}
sleep 20 # The nodes finish their compactions.
timed_backup first
timed_backup unchanged
for _ in 1 2 3; do
  add_million
  timed_backup +1M
done

campaign() { # NAME
  shardline bench campaign --addr $SHARDLINE_ADDR --space "bench-$1$round" --duration "${seconds}s" --json 2>>bench.log |
    jq -c --arg name "$1" '{$name, jobs_per_s, finish_p99_ms, max_stall_ms, verified}' || { cat bench.log; exit 1; }
}
for round in $(seq "$rounds"); do
  campaign without
  shardline backup history --every "${every}s" --json >backups.json &
  campaign with
  kill $! && wait $!
  jq -sc 'map(.new_bytes / 1e5 | round / 10) | {sent_mb: .}' backups.json
done

kill $dev && wait $dev
rm -r data
time shardline restore history --data data/node0 --replicas 1
shardline dev --data data --nodes 1 >dev.log 2>&1 &
echo "$(((millions + 3) * 1000000)) results are expected: $(shardline count "$pattern")"
