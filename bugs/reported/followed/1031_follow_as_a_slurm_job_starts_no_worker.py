"""Of follow.sh, guides/slurm.md says "Run it on a login node, or as a job of one core". CONTROL=1 runs it as on a login node."""

from slurm import *

with Cluster(shards=4) as c:
    ok = submits_workers(c, most=2, jobs=20, as_job=not CONTROL)
verdict(ok, f"follow.sh has submitted {'workers' if ok else 'no worker'} for 20 jobs")
