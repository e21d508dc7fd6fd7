#!/bin/bash
# Runs a three-node cluster until the job ends: sbatch cluster.sbatch DIR
#
# DIR is a folder that all machines share. The data stays there, so a later job
# goes on where this one stopped. Workers use DIR/credentials/worker.json.
#SBATCH --job-name=shardline
#SBATCH --nodes=3
#SBATCH --ntasks-per-node=1
#SBATCH --cpus-per-task=4
#SBATCH --mem=3G
#SBATCH --time=2-00:00:00
#SBATCH --no-kill
#SBATCH --dependency=singleton
set -euo pipefail

dir=${1:?usage: sbatch cluster.sbatch DIR}
port=${SHARDLINE_PORT:-7400}
mapfile -t hosts < <(scontrol show hostnames "$SLURM_JOB_NODELIST")
addrs=$(IFS=,; echo "${hosts[*]/%/:$port}")

# Each job has other machines, and so its own connection files.
shardline credentials create "$dir/credentials-$SLURM_JOB_ID" --addr "$addrs"
ln -sfn "credentials-$SLURM_JOB_ID" "$dir/credentials"

for i in "${!hosts[@]}"; do
  flags=(--data "$dir/node$i" --listen "${hosts[i]}:$port" --join "$addrs" --credentials "$dir/credentials/node.json")
  if ((i == 0)); then
    flags+=(--found)
  fi
  # One step for each node, so that the others outlive a machine's failure.
  srun --nodes=1 --ntasks=1 --nodelist="${hosts[i]}" shardline serve "${flags[@]}" >>"$dir/node$i.log" 2>&1 &
done
wait
