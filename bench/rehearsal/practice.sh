#!/usr/bin/env bash
# The whole rehearsal in small, on one machine: three nodes with TLS, one of which is frozen
# for a while, and two "machines" of workers. It needs `shardline` on PATH.
set -euo pipefail
python=${PYTHON:-python3} jobs=${JOBS:-1000000} workers=${WORKERS:-25}
here=$(dirname "$0") dir=$(mktemp -d)
rehearsal() { "$python" "$here" "$@"; }
trap 'kill $(jobs -p) 2>/dev/null; wait; rm -rf "$dir"' EXIT

port=${PORT:-7500}
shardline credentials create "$dir/keys" --addr "127.0.0.1:$port,127.0.0.1:$((port + 1)),127.0.0.1:$((port + 2))" >/dev/null
shardline dev --port "$port" --data "$dir/data" --credentials "$dir/keys/node.json" >/dev/null &
export SHARDLINE_CREDENTIALS=$dir/keys/admin.json
rehearsal jobs --jobs "$jobs" >"$dir/jobs.csv"
shardline load "$dir/jobs.csv" --as job

for machine in 0 1; do
  rehearsal work --machine $machine --workers "$workers" --kill-at 25 --dir "$dir/records$machine" &
done
rehearsal collect --machines 2 --results "$dir/results.bin" &
collector=$!
node=$("$python" -c 'import shardline; print(shardline.connect().status()["nodes"][0]["pid"])')
rehearsal start --duration 40

sleep 15
frozen=$(date +%s)
kill -STOP "$node"
sleep 5
kill -CONT "$node"

wait $collector
rehearsal report --fault "$frozen:$((frozen + 8))"
rehearsal check --jobs "$jobs" --machines 2 --results "$dir/results.bin"
