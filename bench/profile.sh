#!/usr/bin/env bash
# Rewrites cmd/shardline/default.pgo, the CPU profile that guides the compiler. See README.md.
set -euo pipefail
cd "$(dirname "$0")/.."

port=${PORT:-7400}
work=$(mktemp -d)
go build -trimpath -pgo=off -o "$work/shardline" ./cmd/shardline
"$work/shardline" dev --data "$work/data" --port "$port" >"$work/log" &
cluster=$!
trap 'kill "$cluster"; wait; rm -rf "$work"' EXIT
until grep -q '^ready' "$work/log"; do sleep 0.2; done

addrs=127.0.0.1:$port,127.0.0.1:$((port + 1)),127.0.0.1:$((port + 2))
workloads=(
  'campaign --form reads --job-length 40ms --wide' 'campaign --job-length 60ms' 'campaign --form work --workers 64'
  'campaign --form work --workers 64 --wide' single 'hot --mode update'
)
for workload in "${workloads[@]}"; do
  read -ra arguments <<<"$workload"
  "$work/shardline" bench "${arguments[0]}" --workers 6000 "${arguments[@]:1}" --duration 7s --addr "$addrs" --json &
  running=($!)
  sleep 3
  for addr in ${addrs//,/ }; do
    curl -fsS "http://$addr/debug/pprof/profile?seconds=4" -o "$(mktemp "$work/profile.XXXXXX")" &
    running+=($!)
  done
  for job in "${running[@]}"; do wait "$job"; done
done
go tool pprof -proto -symbolize=none "$work"/profile.* >cmd/shardline/default.pgo
