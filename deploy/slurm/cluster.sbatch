#!/bin/bash
# Runs a cluster of four servers: sbatch cluster.sbatch DIR [FLAG FOR EVERY SERVER...]
#
# DIR is a folder that all machines share. The data and the credentials stay there, so a later
# job goes on where this one stopped. Workers use DIR/credentials/worker.json.
#
# Each server is a job of its own, so losing a machine ends one server, and Slurm starts that
# one again elsewhere. The servers start one at a time, each on a machine that has no other.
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

# Slurm can keep jobs apart only by giving each a whole machine. So the running servers bar their
# machines to the pending ones, and then raise the array's limit to let one more start.
admit_next() {
  local array=$SLURM_ARRAY_JOB_ID machines pending job required
  flock 7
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
if [[ -n ${SLURM_ARRAY_JOB_ID-} ]]; then
  while kill -0 $$ 2>/dev/null; do
    admit_next 7>"$dir/placement.lock" || echo "could not admit the next server; trying again in a minute" >&2
    sleep 60
  done &
fi

# A second job for the same server waits here until the first has ended.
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

if joined; then
  exec shardline serve "${flags[@]}" --join "$(running)"
fi

# An empty server must know where the others are now, so it starts again whenever that changes, until
# it has joined. Its standard input ends with this script.
stopping=
trap 'stopping=1; kill "${pid-}" 2>/dev/null || true' TERM INT
while [[ -z $stopping ]]; do
  peers=$(running)
  more=(--join "$peers")
  # Server 0 founds the cluster only while no other server has joined one. If it loses its folder later, it joins them.
  if ((server == 0)) && ! compgen -G "$dir/node[1-9]*/data/catalog" >/dev/null; then
    more+=("${founding[@]}")
  fi
  coproc { exec shardline serve "${flags[@]}" "${more[@]}" --exit-with-stdin; }
  pid=$!
  while kill -0 "$pid" 2>/dev/null && ! joined && [[ $(running) == "$peers" ]]; do
    sleep 0.5 8>&- || true
  done
  again=
  if [[ -n $stopping ]] || ! joined; then
    kill "$pid" 2>/dev/null && again=1
  fi
  # A signal ends a wait early, and the server still has to hand its work over.
  until status=0; wait "$pid" || status=$?; ! kill -0 "$pid" 2>/dev/null; do :; done
  [[ -n $again ]] || exit "$status"
done
