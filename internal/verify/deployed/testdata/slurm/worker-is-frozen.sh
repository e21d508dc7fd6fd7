# With --max-age, others get the jobs of a worker that is stopped, as Slurm's suspension stops it.
one_server
put_jobs 1 2
worker=$(submit "$workers" "$PWD" "$pattern" --max-age 5s --tries 1000 -- ./job.sh)
await '(($(lines starts) >= 2))'
pid=$(pgrep -f '^shardline work .*--max-age')
kill -STOP "$pid"
touch go
submit --wait "$workers" "$PWD" "$pattern" ./job.sh
kill -CONT "$pid"
await '[[ -z $(squeue -h -j "$worker") ]]'
expect_results 2
