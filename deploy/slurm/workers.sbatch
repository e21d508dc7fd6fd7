#!/bin/bash
# Runs a program on every job, on as many machines as the array has:
#   sbatch --array=1-100 workers.sbatch DIR '("job", ?int, ?string)' ./dock.sh
#
# DIR is the one given to cluster.sbatch. The workers exit once no job is waiting, claimed or
# being loaded, and wait 30 s for the first. Two minutes before the time limit they start no more jobs.
# Parked jobs do not fail the array. `shardline wait PATTERN` exits with 5 if there are any.
#SBATCH --job-name=shardline-workers
#SBATCH --cpus-per-task=8
#SBATCH --time=12:00:00
#SBATCH --signal=B:USR1@120
set -euo pipefail

usage="usage: sbatch workers.sbatch DIR PATTERN PROGRAM [ARGUMENT...]"
export SHARDLINE_CREDENTIALS=${1:?$usage}/credentials/worker.json
work=(shardline work "${2:?$usage}" --jobs "$SLURM_CPUS_PER_TASK" --exit-when-idle "${SHARDLINE_IDLE:-0}" --until-done --allow-parked --grace 90s -- "${3:?$usage}" "${@:4}")
if [[ ${SHARDLINE_IDLE:-0} == 0 ]]; then
  exec "${work[@]}"
fi

# With SHARDLINE_IDLE, a worker is meant to leave before the end, so its exit code 3 is no failure.
set +e
"${work[@]}" &
worker=$! signalled=1
trap 'signalled=1; kill -USR1 "$worker"' USR1
trap 'signalled=1; kill -TERM "$worker"' TERM INT
while ((signalled)); do
  signalled=0
  wait "$worker"
  code=$?
done
exit $((code == 3 ? 0 : code))
