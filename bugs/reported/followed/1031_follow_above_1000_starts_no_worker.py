"""follow.sh "submits as many workers as the jobs could use", up to its maximum, which is 1,100 here. CONTROL=1 makes it 1,000."""

from slurm import *

with Cluster(shards=4) as c:
    ok = submits_workers(c, most=1000 if CONTROL else 1100, jobs=9000, as_job=False)
verdict(ok, f"follow.sh has submitted {'workers' if ok else 'no worker'} for 9000 jobs")
