#!/bin/bash
# Keeps as many workers in Slurm's queue as the jobs can use, up to MOST, until the campaign is over:
#   follow.sh MOST DIR '("job", ?int, ?string)' ./dock.sh
#
# The other arguments are those of workers.sbatch. A worker gives its machine back once it has been
# idle for SHARDLINE_IDLE. The script looks every SHARDLINE_INTERVAL, and exits as `shardline wait` does.
set -euo pipefail

usage="usage: follow.sh MOST DIR PATTERN PROGRAM [ARGUMENT...]"
most=${1:?$usage} pattern=${3:?$usage} slots=${SHARDLINE_SLOTS:-8}
: "${4:?$usage}"
export SHARDLINE_CREDENTIALS=$2/credentials/worker.json SHARDLINE_IDLE=${SHARDLINE_IDLE:-2m}
shift
name=shardline-$(printf '%s\0' "${SHARDLINE_SPACE:-}" "$@" | cksum | cut -d ' ' -f 1)

# Slurm runs a copy of a job's script, in a folder of its own.
workers=$(dirname "$0")/workers.sbatch
if [[ ! -f $workers ]]; then
  original=$(scontrol show job "${SLURM_JOB_ID:-0}" | sed -n 's|^ *Command=\(.*\)follow\.sh.*|\1|p') || true
  workers=${original}workers.sbatch
fi
if [[ ! -f $workers ]]; then
  echo "follow.sh: workers.sbatch must be in the same folder" >&2
  exit 2
fi
# An array's indices must be below this. Further workers are submitted in the next round.
array_limit=$(scontrol show config 2>/dev/null | sed -n 's/^MaxArraySize *= *//p') || true
array_limit=${array_limit:-1001}

number() { grep -o "\"$1\":[0-9]*" <<<"$2" | cut -d : -f 2; }

adjust() {
  local counts jobs queued wanted missing
  counts=$(shardline count "$pattern" --json) || return
  jobs=$(($(number waiting "$counts") + $(number claimed "$counts") - $(number delayed "$counts")))
  queued=$(squeue --me --array --noheader --name "$name" | wc -l) || return
  wanted=$(((jobs + slots - 1) / slots))
  wanted=$((wanted < most ? wanted : most))
  if ((wanted > queued)); then
    missing=$((wanted - queued < array_limit ? wanted - queued : array_limit - 1))
    sbatch --job-name "$name" --cpus-per-task "$slots" --array "1-$missing" "$workers" "$@"
  elif ((wanted == 0)); then
    scancel --me --state PENDING --name "$name"
  fi
}

shardline wait "$pattern" &
waiter=$!
trap 'kill "$waiter" 2>/dev/null || true; scancel --me --state PENDING --name "$name"' EXIT
while kill -0 "$waiter" 2>/dev/null; do
  adjust "$@" || echo "follow.sh: will try again" >&2
  sleep "${SHARDLINE_INTERVAL:-30}"
done
wait "$waiter"
