#!/usr/bin/env bash
# Alternates Shardline's runs with a peer's, on the same CPUs. See README.md.
set -euo pipefail

rounds=${ROUNDS:-3}
duration=${DURATION:-8s}
# Servers get 12 CPUs and the load 12 others, or half the machine each.
share=$(($(nproc) / 2 > 12 ? 12 : $(nproc) / 2))
server_cpus=${SERVER_CPUS:-0-$((share - 1))}
client_cpus=${CLIENT_CPUS:-$share-$((2 * share - 1))}

# Each row: its name | Shardline's arguments | the peer's best known settings.
rows='
campaign-6000 | campaign --workers 6000 | -peer valkey -w 6000 -nudge -io-threads 6 -prefetch -jobs 1000000
campaign-512 | campaign --workers 512 | -peer valkey -w 512 -nudge -io-threads 4 -prefetch -jobs 600000
campaign-64 | campaign --workers 64 | -peer postgres -w 64 -hold -jobs 400000
campaign-keyed | campaign --workers 6000 --keyed | -peer valkey -w 6000 -groups 8 -nudge -prefetch -jobs 300000
work-1 | campaign --form work --workers 1 | -peer postgres -w 1 -batch 4096 -copy -jobs 1000000
work-64 | campaign --form work --workers 64 --jobs 1000000 | -peer postgres -w 64 -batch 512 -copy -pool 24 -jobs 2500000
work-6000 | campaign --form work --workers 6000 --jobs 1000000 | -peer valkey -w 6000 -batch 16 -nudge -io-threads 6 -jobs 2000000
work-keyed | campaign --form work --workers 512 --jobs 1000000 --keyed | -peer valkey -w 512 -batch 32 -nudge -groups 4 -jobs 1300000
single-6000 | single --workers 6000 | -peer valkey -workload single -w 6000 -nudge -io-threads 6
single-1 | single --workers 1 | -peer postgres -workload single -w 1
hot-update | hot --mode update --workers 6000 | -peer valkey -workload hot-incr -w 6000 -nudge -io-threads 6
hot-take | hot --mode take --workers 5000 | -peer postgres -workload hot-take -w 5000 -pool 4
'

if (($# == 0)); then
  printf 'usage: %s ROW...\n%s' "$0" "$rows" >&2
  exit 2
fi
for name; do
  grep -q "^$name |" <<<"$rows" || { echo "no row named $name" >&2; exit 2; }
done

cd "$(dirname "$0")"
bin=$(mktemp -d)
trap 'rm -rf "$bin"' EXIT
go build -o "$bin/shardline" ../cmd/shardline
go build -C peers -o "$bin/peers" .

for name; do
  IFS='|' read -r _ ours theirs < <(grep "^$name |" <<<"$rows")
  read -ra ours <<<"$ours"
  read -ra theirs <<<"$theirs"
  for _ in $(seq "$rounds"); do
    taskset -c "$client_cpus" "$bin/shardline" bench "${ours[@]}" --duration "$duration" --server-cpus "$server_cpus" --json
    "$bin/peers" "${theirs[@]}" -d "$duration" -server-cpus "$server_cpus" -client-cpus "$client_cpus"
  done | tee "$bin/runs"
  # Shardline's lines have jobs_per_s or ops_per_s, and the peer's have per_s.
  median() { grep -oE "\"$1\":[0-9]+" "$bin/runs" | cut -d: -f2 | sort -n | sed -n "$(((rounds + 1) / 2))p"; }
  awk -v row="$name" -v ours="$(median '(jobs|ops)_per_s')" -v peer="$(median per_s)" \
    'BEGIN { printf "{\"row\":\"%s\",\"shardline_median\":%d,\"peer_median\":%d,\"ratio\":%.2f}\n", row, ours, peer, ours / peer }'
done
