#!/usr/bin/env bash
# The whole rehearsal in small, on one machine: three nodes with TLS, one of which is frozen
# for a while, and ten "machines" of workers, one of which breaks. It needs `shardline` on PATH.
set -euo pipefail
python=${PYTHON:-python3} jobs=${JOBS:-1000000} workers=${WORKERS:-60} bulk=500000 urgent=200
here=$(dirname "$0") dir=$(mktemp -d)
rehearsal() { "$python" "$here" "$@"; }
trap 'kill $(jobs -p) 2>/dev/null; wait; rm -rf "$dir"' EXIT

port=${PORT:-7500}
shardline credentials create "$dir/keys" --addr "127.0.0.1:$port,127.0.0.1:$((port + 1)),127.0.0.1:$((port + 2))" >/dev/null
shardline dev --port "$port" --data "$dir/data" --credentials "$dir/keys/node.json" >/dev/null &
export SHARDLINE_CREDENTIALS=$dir/keys/admin.json
rehearsal jobs --jobs "$jobs" >"$dir/jobs.csv"
rehearsal jobs --first "$jobs" --jobs $bulk >"$dir/bulk.csv"
rehearsal jobs --first $((jobs + bulk)) --jobs $urgent >"$dir/urgent.csv"
shardline load "$dir/jobs.csv" --as job

work() { rehearsal work --machine "$@" --machines 10 --workers "$workers" --kill-at 25 --dir "$dir/records$1"; }
work 0 --break-at 10 2>"$dir/broken.log" &
for machine in {1..9}; do
  work "$machine" &
done
rehearsal steer --dashboard "https://127.0.0.1:$((port + 1))" \
  --bulk "$dir/bulk.csv" --bulk-at 5 --urgent "$dir/urgent.csv" --urgent-at 20 &
steerer=$!
rehearsal collect --machines 10 --results "$dir/results.bin" &
collector=$!
node=$("$python" -c 'import shardline; print(shardline.connect().status()["nodes"][0]["pid"])')
rehearsal start --duration 40

sleep 15
frozen=$(date +%s)
kill -STOP "$node"
sleep 5
kill -CONT "$node"

wait $collector
wait $steerer
rehearsal report --fault "$frozen:$((frozen + 8))"
rehearsal check --jobs $((jobs + bulk + urgent)) --urgent $urgent --machines 10 --results "$dir/results.bin"
