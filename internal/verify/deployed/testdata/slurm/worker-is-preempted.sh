# A preempted worker gets notice, lets its jobs end, returns to the queue, and keeps its log.
one_server
put_jobs 1 6
worker=$(submit -p scavenge "$workers" "$PWD" "$pattern" --jobs 2 --grace 1h -- ./job.sh)
await '[[ $(lines starts) == 2 && $(squeue -h -s -j "$worker" -o %j) == *notice* ]]'
await 'pgrep -x -f "/\S*/cat -" >/dev/null'
urgent=$(submit -p urgent -c 16 --wrap 'until [ -e urgent-ends ]; do sleep 0.2; done')
await has_notice
touch go
await '[[ $(state "$urgent") == RUNNING && $(state "$worker") != COMPLETING ]]'
expect '[[ $(state "$worker") == PENDING && $(lines starts) == 2 && $(count waiting) == 4 ]]'

touch urgent-ends
scontrol update JobId="$worker" StartTime=now+2
await '[[ -z $(squeue -h -j "$worker") ]]'
expect '[[ $(state "$worker") == COMPLETED && $(grep -c starts "slurm-$worker.log") == 6 ]]'
expect_results 6
