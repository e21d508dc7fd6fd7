"""A function gives the same results under `space.work` as in a plain loop, as it did in 0.2 (bug
235). The program makes one seeded `random.Random` for each job, and only that job draws from it.
CONTROL=1 runs one process in place of two."""

import os
import random
import subprocess
import sys

from harness.cluster import INT, Cluster, verdict

N = 20
WORK = f"""
import random, shardline
generators = [random.Random(n) for n in range({N})]
space = shardline.connect()
space.out_many(("job", n) for n in range({N}))
space.work(lambda job: job.out("result", job.tuple[1], generators[job.tuple[1]].getrandbits(32)), "job", int, processes={1 if os.environ.get("CONTROL") else 2}, until_done=True)
"""
with Cluster(nodes=1, shards=1) as c:
    subprocess.run([sys.executable, "-c", WORK], env=c.env, timeout=25, check=True)
    results = c.http().must("scan", pattern=["result", INT, INT])["tuples"]
    same = sum(drawn == random.Random(n).getrandbits(32) for _, n, drawn in results)
    verdict(same == N, f"{same} of {len(results)} results are those of a plain loop")
