#!/bin/bash
# Runs a program on every job, on as many machines as the array has:
#   sbatch --array=1-100 workers.sbatch DIR '("job", ?int, ?string)' [FLAG OF WORK... --] ./dock.sh
#
# DIR is the one given to cluster.sbatch. The workers exit once no job is waiting, claimed or
# being loaded, and wait 30 s for the first. Two minutes before the time limit, or when they are
# preempted, they start no more jobs. A preempted worker returns to the queue.
# Parked jobs do not fail the array. `shardline wait PATTERN` exits with 5 if there are any.
#SBATCH --job-name=shardline-workers
#SBATCH --cpus-per-task=8
#SBATCH --time=12:00:00
#SBATCH --signal=B:USR1@120
#SBATCH --requeue
#SBATCH --open-mode=append
set -euo pipefail

usage="usage: sbatch workers.sbatch DIR PATTERN [FLAG OF WORK... --] PROGRAM [ARGUMENT...]"
export SHARDLINE_CREDENTIALS=${1:?$usage}/credentials/worker.json
pattern=${2:?$usage} flags=() slots=(--jobs "$SLURM_CPUS_PER_TASK")
shift 2
if [[ ${1:?$usage} == -* ]]; then
  while [[ ${1?$usage} != -- ]]; do
    # A worker with GPUs has a slot for each.
    [[ $1 != --gpus && $1 != --gpus=* ]] || slots=()
    flags+=("$1")
    shift
  done
  shift
fi

preempted() { [[ -n ${SLURM_JOB_ID-} && $(scontrol show job "$SLURM_JOB_ID") =~ [[:space:]]PreemptTime=[0-9] ]]; }

# A signal that comes before the worker has started is passed on afterwards.
worker='' signal=''
pass_on() { signal=$1; [[ -z $worker ]] || kill "-$1" "$worker" 2>/dev/null || true; }
trap 'pass_on USR1' USR1
trap 'pass_on TERM' TERM INT

# The user's flags come last, so they override these. `shardline follow` sets SHARDLINE_IDLE.
shardline work "$pattern" ${slots[@]+"${slots[@]}"} --exit-when-idle "${SHARDLINE_IDLE:-0}" --until-done --allow-parked --grace 90s \
  ${flags[@]+"${flags[@]}"} -- "${1:?$usage}" "${@:2}" &
worker=$!
[[ -z $signal ]] || pass_on "$signal"

# When a preemption's grace begins, Slurm signals only the job's steps. So an idle step listens for the worker.
listener=
if [[ -n ${SLURM_JOB_ID-} ]]; then
  exec 7> >(
    unset SLURM_MEM_PER_{CPU,GPU,NODE} # One may come from the job that submitted this one, and srun refuses two.
    srun --overlap --immediate=60 --quiet --nodes 1 --ntasks 1 --job-name notice cat - >/dev/null || true
    if preempted; then kill -USR1 $$; fi
  )
  listener=$!
fi

# A signal ends a wait early. The last wait repeats the worker's status.
while kill -0 "$worker" 2>/dev/null; do wait "$worker" || true; done
status=0
wait "$worker" || status=$?

# The step ends with its input. If it were still starting at the job's end, it would miss Slurm's signal and hold the machine.
exec 7>&-
[[ -z $listener ]] || wait "$listener" 2>/dev/null || true

# Status 3 says that the worker has left before the campaign's end, as it was told to. A notice can also end one that is starting up.
if ((status == 3 || status == 128 + $(kill -l USR1))); then
  # Slurm would not requeue a job that ends within its grace. At the grace's end, it does so itself.
  if [[ $signal != TERM ]] && preempted; then
    scontrol requeue "$SLURM_JOB_ID" || true
  fi
  exit 0
fi
exit "$status"
