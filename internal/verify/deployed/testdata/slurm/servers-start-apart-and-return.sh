# The servers get a machine each and Slurm's memory, keep a second cluster out, and return from both kinds of death.
four_servers
machines() { squeue -h -r -j "$cluster" -t running -o %N | sort -u | wc -l; }
expect '[[ $(machines) == 4 ]]'
expect 'grep -q "\"memory\": \"2304MiB\"" node0/flags.json'
put_jobs 1 20

second=$(submit /run/deploy/slurm/cluster.sbatch "$PWD")
await '[[ -z $(squeue -h -j "$second") ]]'
expect 'grep -q "job $cluster already serves" slurm-*.log'

pid=$(shardline status --json | grep -oP ':7401",\s*"pid":\s*\K\d+')
kill -KILL "$pid"
await '[[ $(shardline status --json) =~ :7401\",\ *\"pid\":\ *([1-9][0-9]*) && ${BASH_REMATCH[1]} != "$pid" ]] && whole'
expect '[[ $(field "${cluster}_1" Restarts) == 0 ]]'

scancel --batch --signal KILL "${cluster}_2"
await '[[ $(field "${cluster}_2" Restarts) == 1 && $(state "${cluster}_2") == RUNNING ]] && whole'
expect '[[ $(machines) == 4 && $(count waiting) == 20 ]]'

scancel "$cluster"
await '[[ -z $(squeue -h) ]]'
