#!/bin/bash
# Runs a cluster of four servers: sbatch cluster.sbatch DIR [FLAG FOR EVERY SERVER...]
#
# DIR is a folder that all machines share. The data and the credentials stay there, so a later
# job goes on where this one stopped. Workers use DIR/credentials/worker.json.
#
# Each server is a job of its own, so losing a machine ends one server, and Slurm starts that
# one again elsewhere. Add --exclusive to keep two servers off one machine.
#SBATCH --job-name=shardline
#SBATCH --array=0-3
#SBATCH --cpus-per-task=4
#SBATCH --mem=3G
#SBATCH --time=2-00:00:00
#SBATCH --requeue
#SBATCH --open-mode=append
set -euo pipefail

dir=${1:?usage: sbatch cluster.sbatch DIR}
server=$SLURM_ARRAY_TASK_ID
addr=$SLURMD_NODENAME:$((${SHARDLINE_PORT:-7400} + server))
mkdir -p "$dir/addrs"

# A second job for the same server waits here until the first has ended.
exec 8>"$dir/node$server.lock"
flock 8

# The servers take turns to add their address to the connection files.
exec 9>"$dir/credentials.lock"
flock 9
echo "$addr" >"$dir/addrs/$server"
addrs=$(cat "$dir"/addrs/* | paste -sd,)
if [[ -e $dir/credentials/node.json ]]; then
  shardline credentials renew "$dir/credentials" --addr "$addrs"
else
  shardline credentials create "$dir/credentials" --addr "$addrs"
fi
exec 9>&-

flags=(--data "$dir/node$server" --listen "$addr" --join "$addrs" --credentials "$dir/credentials/node.json")
# Server 0 founds the cluster only while no other server has joined one. If it loses its folder later, it joins them.
if ((server == 0)) && ! compgen -G "$dir/node[1-9]*/data/catalog" >/dev/null; then
  flags+=(--found)
fi
exec shardline serve "${flags[@]}" "${@:2}" >>"$dir/node$server.log" 2>&1
