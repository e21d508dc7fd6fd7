"""A loop whose limit covers its whole campaign ends without an error, also if a pool runs its jobs.
With CONTROL=1, it waits for each job."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import Cluster, verdict

import shardline


def run(job):
    time.sleep(0.5)
    job.finish()


with Cluster(nodes=1, shards=1) as c, shardline.connect(c.addrs) as space:
    space.out_many(("job", n) for n in range(4))
    error = None
    with ThreadPoolExecutor(4) as pool:
        try:
            for job in space.jobs("job", int, limit=4, until_done=True):
                running = pool.submit(run, job)
                if os.environ.get("CONTROL"):
                    running.result()
        except shardline.Unfinished as raised:
            error = raised
    verdict(error is None, f"the loop raised {error!r}")
