# Workers follow two bursts of jobs within the limits, through a restart of the follower and a pause, and run no job twice.
one_server
export pattern workers SHARDLINE_IDLE=2s SQUEUE_PARTITION=urgent
in_state() { env -u SQUEUE_PARTITION squeue -h -p scavenge -t "$1" | wc -l; }
# The partition has room for two of these workers.
follow=(shardline follow "$pattern" --max 4 --backlog 1 --slots 2 --interval 200ms
  --submit 'sbatch -p scavenge -o slurm-%j.log "$workers" "$PWD" "$pattern" --jobs 2 -- ./job.sh')

# A delayed job keeps the campaign open between the bursts.
shardline out '("job", 0)' --delay 24h --timeout 10m
put_jobs 1 20
"${follow[@]}" &
first=$!
await '[[ $(lines starts) == 4 && $(in_state pending) == 1 ]]'
kill -KILL "$first"
"${follow[@]}" &
follower=$!
shardline pause "$pattern" --timeout 10m
# The new follower has taken over all three workers, and withdraws the pending one.
await '[[ $(in_state pending) == 0 ]]'
expect '[[ $(in_state all) == 3 && $(lines starts) == 4 ]]'

touch go
shardline unpause "$pattern" --timeout 10m
await '[[ $(lines starts) == 20 && $(in_state pending,running,completing) == 0 ]]'
put_jobs 21 22
await '[[ $(shardline count "(\"result\", ?int)") == 22 ]]'
shardline cancel "$pattern" --timeout 10m
wait "$follower"
expect '[[ $(lines starts) == 22 && $(in_state pending,failed) == 0 ]]'
expect_results 22
