#!/usr/bin/env bash
# A job of eight steps, which saves a state of 500 kB after each.
set -euo pipefail
cd "$SHARDLINE_SCRATCH"
step=0 sum=0
if [ -n "${SHARDLINE_SAVED:-}" ]; then
  read -r step sum <"$SHARDLINE_SAVED"
fi
while ((step < 8)); do
  sleep 2
  ((step += 1, sum += step))
  { echo "$step $sum"; head -c 500000 /dev/urandom; } >state
  shardline save state
done
for part in 0 1 2 3; do
  echo "(\"result\", \"script\", $2, $part, $((sum + $2)))"
done
