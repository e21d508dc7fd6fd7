"""Programs that worked with 0.2 still work, and give a plain loop's results. This one makes a
jumped bit generator for each job beforehand, as NumPy's manual does, and no two jobs share one.
CONTROL=1 wraps each in a Generator beforehand."""

import os
import subprocess

from harness.cluster import Cluster, verdict

N = 40
WORK = f"""
import os, shardline
from numpy.random import PCG64, default_rng
streams = [PCG64(2024).jumped(n) for n in range({N})]
if os.environ.get("CONTROL"): streams = [default_rng(each) for each in streams]
def simulate(n): return default_rng(streams[n]).random()

space = shardline.connect()
space.out_many(("job", n) for n in range({N}))
try: space.work(lambda job: job.out("result", job.tuple[1], simulate(job.tuple[1])), "job", int, processes=4, until_done=True)
finally: print(sum(r[2] == simulate(r[1]) for r in space.scan("result", int, float)))
"""

with Cluster(nodes=1, shards=4) as c:
    run = subprocess.run(
        [os.environ["SHARDLINE_PYTHON"], "-c", WORK],
        env=c.env,
        capture_output=True,
        text=True,
        timeout=90,
    )
print(run.stderr[-400:])
verdict(
    run.stdout.strip() == str(N),
    f"{run.stdout.strip()} of {N} jobs have a plain loop's result; the worker exits with {run.returncode}",
)
