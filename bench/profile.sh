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

# Runs a benchmark for $1 + $2 seconds, and profiles the nodes during the last $2.
profile() {
  "$work/shardline" bench "${@:3}" --duration $(($1 + $2))s --addr "$addrs" --json &
  running=($!)
  sleep "$1"
  for addr in ${addrs//,/ }; do
    curl -fsS "http://$addr/debug/pprof/profile?seconds=$2" -o "$(mktemp "$work/profile.XXXXXX")" &
    running+=($!)
  done
  for job in "${running[@]}"; do wait "$job"; done
}

for workload in "${workloads[@]}"; do
  read -ra arguments <<<"$workload"
  profile 3 4 "${arguments[0]}" --workers 6000 "${arguments[@]:1}"
done
profile 8 20 fleet --slots 60000 --job-length 2s --boot 2s --stock 3000000
profile 4 8 fleet --slots 20000 --job-length 60s --boot 2s --save-every 1s
go tool pprof -proto -symbolize=none "$work"/profile.* >cmd/shardline/default.pgo
