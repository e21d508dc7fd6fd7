#!/bin/bash
# Runs a cluster of four servers: sbatch cluster.sbatch DIR [FLAG FOR EVERY SERVER...]
#
# DIR is a folder that all machines share. The data and the credentials stay there, so a later
# job goes on where this one stopped. Workers use DIR/credentials/worker.json.
#
# Each server is a job of its own, so losing a machine ends one server, and Slurm starts that
# one again elsewhere. The servers start one at a time, each on a machine that has no other.
# They outlast the time limit by requeueing themselves in turn, so the cluster runs until scancel.
#SBATCH --job-name=shardline
#SBATCH --array=0-3%1
#SBATCH --cpus-per-task=4
#SBATCH --mem=3G
#SBATCH --time=2-00:00:00
#SBATCH --requeue
#SBATCH --open-mode=append
set -euo pipefail

dir=${1:?usage: sbatch cluster.sbatch DIR}
server=$SLURM_ARRAY_TASK_ID
# Slurm's name for a machine need not be a host name.
host=$SLURMD_NODENAME
if ! getent ahosts "$host" >/dev/null; then
  host=$(scontrol show node "$host" | grep -oP '\bNodeAddr=\K\S+') || host=$(hostname)
fi
addr=$host:$((${SHARDLINE_PORT:-7400} + server))
mkdir -p "$dir/addrs"

array=${SLURM_ARRAY_JOB_ID-}
round=10 # The servers look at the queue once in this many seconds.

# Slurm can keep jobs apart only by giving each a whole machine. So the running servers bar their
# machines to the pending ones, and then raise the array's limit to let one more start.
admit_next() {
  local machines pending job required
  # The machines that the user has excluded stay so.
  [[ -e $dir/addrs/.excluded-$array ]] || squeue -h -j "${array}_$server" -o %x >"$dir/addrs/.excluded-$array"
  machines=$(squeue -h -r -j "$array" -t running,configuring,suspended -o %N) || return
  pending=$(squeue -h -r -j "$array" -t pending -o '%i %n') || return
  if [[ -z $pending ]]; then
    # A server that is requeued must wait to be admitted again.
    scontrol update JobId="$array" ArrayTaskThrottle=1
    return
  fi
  while read -r job required; do
    # A user who names the machines has placed the servers.
    [[ -n $required ]] || scontrol update JobId="$job" ExcNodeList="$(cat "$dir/addrs/.excluded-$array" - <<<"$machines" | grep . | paste -sd,)" || return
  done <<<"$pending"
  scontrol update JobId="$array" ArrayTaskThrottle=$(($(wc -l <<<"$machines") + 1))
}

# Succeeds if any one server may stop, because all have caught up.
all_ready() {
  for file in "$dir"/addrs/*; do
    curl --silent --fail --max-time 5 --noproxy '*' --cacert "$dir/credentials/ca.pem" \
      --connect-to "::$(<"$file")" --output /dev/null https://shardline/readyz || return
  done
}

# Brings back the servers whose jobs have died, and renews this one's time limit when its turn has come.
tend() {
  local jobs task state status start end eligible whole=1 due='' last=''
  flock 7
  jobs=$(SLURM_TIME_FORMAT=%s squeue -h -r -j "$array" -t all -O 'ArrayTaskID:|,State:|,exit_code:|,StartTime:|,EndTime:|,EligibleTime:') || return
  while IFS='|' read -r task state status start end eligible; do
    case $state in
      RUNNING)
        [[ $task == "$server" && $end =~ ^[0-9]+$ ]] || continue
        # The second half of the limit is left for the waits in the queue.
        due=$((start + ${SHARDLINE_RENEW_SECONDS:-(end - start) / 2})) last=$((end - 6 * round))
        # That last moment must not come at once in a very short job.
        ((last > (start + end) / 2)) || last=$(((start + end) / 2))
        continue ;;
      # Slurm holds a requeued job back for two minutes, in which the others would rebuild its replicas.
      # It needs only a second or two: a job that starts again within the same second fails.
      PENDING)
        if [[ $eligible =~ ^[0-9]+$ ]] && ((eligible > $(date +%s) + round)); then
          scontrol update JobId="${array}_$task" StartTime=now+2
        fi ;;
      # A server that has refused to start would only do so again, unlike one that a signal has ended.
      FAILED) ((status % 256 == 0)) || scontrol requeue "${array}_$task" ;;
      OUT_OF_MEMORY | TIMEOUT | NODE_FAIL | PREEMPTED) scontrol requeue "${array}_$task" ;;
      CANCELLED | COMPLETED) continue ;;
    esac
    whole=
  done <<<"$jobs"
  if [[ $jobs == *PENDING* || -z ${settled-} ]]; then
    settled=
    admit_next || return
    [[ $jobs == *PENDING* ]] || settled=1
  fi
  [[ -n $due ]] || return 0
  # A move looks like a reboot, so it waits for all other servers unless the time is up.
  if (($(date +%s) >= last)) || { (($(date +%s) >= due)) && [[ -n $whole ]] && all_ready; }; then
    echo "requeueing server $server to renew its time limit"
    scontrol requeue "${array}_$server"
  fi
}

if [[ -n $array ]]; then
  # A second cluster on this folder would only use up its time limit while it waits.
  if other=$(cat "$dir/addrs/.job-$server" 2>/dev/null) && [[ $other != "$array" ]] &&
    [[ -n $(squeue -h -j "${other}_$server" -t running,pending,suspended 2>/dev/null) ]]; then
    echo "job $other already serves $dir, and renews its own time limit; to replace it, scancel it first" >&2
    scancel --state PENDING "$array"
    exit 2
  fi
  echo "$array" >"$dir/addrs/.job-$server"
  while kill -0 $$ 2>/dev/null; do
    tend 7>"$dir/placement.lock" || echo "could not tend the servers' jobs; trying again in $round s" >&2
    sleep "$round"
  done &
fi

# The server's last job may still be stopping.
exec 8>"$dir/node$server.lock"
flock 8

# The servers take turns to add their address to the connection files.
exec 9>"$dir/credentials.lock"
flock 9
echo "$addr" >"$dir/addrs/$server"
addrs=$(cat "$dir"/addrs/* | paste -sd,)
if [[ -e $dir/credentials/node.json ]]; then
  # If ca.key has been put away, this changes only the connection files, and exits with 4.
  shardline credentials renew "$dir/credentials" --addr "$addrs" || [[ $? == 4 && ! -r $dir/credentials/ca.key ]]
else
  # The folder appears whole or not at all, even if this job is killed.
  rm -rf "$dir/credentials.new"
  shardline credentials create "$dir/credentials.new" --addr "$addrs" >/dev/null
  mv -T "$dir/credentials.new" "$dir/credentials"
fi
exec 9>&-

# Only the server that founds the cluster takes --shards and --replicas.
flags=(--data "$dir/node$server" --listen "$addr" --credentials "$dir/credentials/node.json")
founding=(--found)
# Where Slurm sets no cgroup, a server would go by the whole machine's memory.
megabytes=${SLURM_MEM_PER_NODE:-$((${SLURM_MEM_PER_CPU:-0} * ${SLURM_CPUS_ON_NODE:-1}))}
((megabytes == 0)) || flags+=(--memory "$((megabytes * 3 / 4))MiB")
shift
while (($#)); do
  case $1 in
    --shards | --replicas) founding+=("$1" "${2:?$1 needs a number}"); shift ;;
    --shards=* | --replicas=*) founding+=("$1") ;;
    *) flags+=("$1") ;;
  esac
  shift
done
exec >>"$dir/node$server.log" 2>&1

joined() { [[ -e $dir/node$server/data/catalog ]]; }

# Prints the addresses of the servers that run now, which are those that hold their locks.
running() {
  for file in "$dir"/addrs/*; do
    flock --nonblock --shared "$dir/node${file##*/}.lock" true || cat "$file"
  done | paste -sd,
}

# An empty server must know where the others are now, so it starts again whenever that changes, until
# it has joined. Its standard input ends with this script.
stopping=
trap 'stopping=1; kill "${pid-}" 2>/dev/null || true' TERM INT
while [[ -z $stopping ]]; do
  peers=$(running)
  more=(--join "$peers")
  # Server 0 founds the cluster only while no server has joined one. If it loses its folder later, it joins them.
  if ((server == 0)) && ! compgen -G "$dir/node[0-9]*/data/catalog" >/dev/null; then
    more+=("${founding[@]}")
  fi
  coproc { exec shardline serve "${flags[@]}" "${more[@]}" --exit-with-stdin; }
  pid=$! began=$SECONDS
  while kill -0 "$pid" 2>/dev/null && ! joined && [[ $(running) == "$peers" ]]; do
    sleep 0.5 8>&- || true
  done
  again=
  if [[ -n $stopping ]] || ! joined; then
    kill "$pid" 2>/dev/null && again=1
  fi
  # A signal ends a wait early, and the server still has to hand its work over.
  until status=0; wait "$pid" || status=$?; ! kill -0 "$pid" 2>/dev/null; do :; done
  # A server that was killed or has crashed starts again here, which is no reboot. One that fails at once has refused to start.
  if [[ -z $again$stopping ]] && ((status > 128 || (status > 0 && SECONDS - began >= 60))); then
    echo "the server has ended with status $status, and starts again"
    sleep 1 8>&- || true
  elif [[ -z $again ]]; then
    exit "$status"
  fi
done
