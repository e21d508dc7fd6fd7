# The servers renew their time limits under a worker, and never two at once.
SHARDLINE_RENEW_SECONDS=30 four_servers
touch go
put_jobs 1 1
submit "$workers" "$PWD" "$pattern" --until-done=false -- ./job.sh
jobs=1
renewed() { scontrol show job "$cluster" | grep -c 'Restarts=[1-9]'; }
until (($(renewed) >= 2)) && whole; do
  expect '(($(squeue -h -r -j "$cluster" -t running | wc -l) >= 3))'
  put_jobs $((jobs + 1)) $((jobs + 5))
  ((jobs += 5))
  sleep 0.5
done
shardline wait "$pattern"
expect_results "$jobs"
