# The follower ends with the cause if its workers cannot work, and leaves none pending.
one_server
put_jobs 1 100
export pattern workers
gives_up() {
  local status=0 cause=$2
  shardline follow "$pattern" --max 3 --interval 200ms --submit "$1" 2>follow.log || status=$?
  cat follow.log
  expect '((status == 4)) && grep -q "$cause" follow.log && [[ -z $(squeue -h -t pending) ]]'
}

gives_up 'sbatch "$workers" "$PWD" "$pattern" ./misspelt.sh' 'misspelt.sh.*no such file'
expect '(($(squeue -h -t failed | wc -l) <= 5))'
gives_up 'sbatch --parsable --job-name mine --wrap "echo did nothing"' 'did nothing'
gives_up 'sbatch -p misspelt --wrap true' 'invalid partition'
gives_up 'sbatch --hold --array 1-5 --wrap true' 'no array'
gives_up 'echo queued' "must print one job's ID"
