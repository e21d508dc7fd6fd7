# Slurm's signal before the time limit is a notice, after which the worker ends cleanly. A real failure stays one.
one_server
put_jobs 1 6
worker=$(submit --time 60 --signal B:USR1@1800 "$workers" "$PWD" "$pattern" --gpus 0,1 --grace 1h -- ./job.sh)
await '[[ $(lines starts) == 2 ]]'
scontrol update JobId="$worker" TimeLimit=20
await has_notice
touch go
await '[[ -z $(squeue -h -j "$worker") ]]'
expect '[[ $(state "$worker") == COMPLETED && $(lines starts) == 2 && $(count waiting) == 4 ]]'

for arguments in ./misspelt.sh '--misspelt -- ./job.sh' '--jobs 2 ./job.sh'; do
  worker=$(submit "$workers" "$PWD" "$pattern" $arguments)
  await '[[ -z $(squeue -h -j "$worker") ]]'
  expect '[[ $(state "$worker") == FAILED ]]'
done
