# The cases of Slurm start with these.
source /run/cases/steps.sh
export SHARDLINE_CREDENTIALS=$PWD/credentials/worker.json
pattern='("job", ?int)' workers=/run/deploy/slurm/workers.sbatch

field() { scontrol show job "$1" | grep -oP "\\b$2=\\K\\S+"; }
state() { field "$1" JobState; }
lines() { cat "$@" 2>/dev/null | wc -l; }
count() { shardline count "$pattern" --json | grep -oP "\"$1\":\\K\\d+"; }
submit() { sbatch --parsable -o slurm-%j.log "$@"; }

# These set cluster to the servers' job. Further flags are for sbatch.
four_servers() { cluster=$(submit "$@" /run/deploy/slurm/cluster.sbatch "$PWD" --shards 8); await whole; }
one_server() { cluster=$(submit --array 0 "$@" /run/deploy/slurm/cluster.sbatch "$PWD" --shards 2 --replicas 1); await '[[ -e $SHARDLINE_CREDENTIALS ]]'; }

whole() {
  local status
  status=$(shardline status --timeout 5s 2>/dev/null) && [[ $status == "4 of 4 nodes are up, and 8 of 8"* && $status != *unvouched* ]]
}

put_jobs() { seq "$1" "$2" | sed 's/.*/("job", &)/' | shardline out - --timeout 10m; }

# Fails unless each of that many jobs has exactly one result.
expect_results() { diff <(seq "$1" | sed 's/.*/("result", &)/' | sort) <(shardline scan '("result", ?int)' | sort); }

# A job notes its start, and ends once the file "go" exists.
cat >job.sh <<'JOB'
#!/bin/sh
echo "$2" >>starts
echo "job $2 starts" >&2
echo "$SHARDLINE_NOTICE" >notice-path
until [ -e go ]; do sleep 0.2; done
echo "(\"result\", $2)"
JOB
chmod +x job.sh
has_notice() { [[ -e $(<notice-path) ]]; }
