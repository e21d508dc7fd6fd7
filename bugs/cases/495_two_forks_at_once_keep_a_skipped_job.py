"""A job that only a `for` variable has fails a lease after its loop moves on (docs/reference/python.md).
A loop under `enumerate` skips a job and waits, while two pools replace their workers.
CONTROL=1 gives the pools workers that are never replaced. POOLS=1 and PLAIN=1 are variants."""

import multiprocessing
import os
import threading
import time

from harness.cluster import Cluster, verdict

import shardline

data = [[n] for n in range(int(os.environ.get("HEAP", 500_000)))]
with Cluster(nodes=1, shards=1) as c, shardline.connect(c.addrs) as space:
    most = None if os.environ.get("CONTROL") else 1
    fork = multiprocessing.get_context("fork")
    pools = [fork.Pool(1, maxtasksperchild=most) for _ in range(int(os.environ.get("POOLS", 2)))]

    def work(job):
        if job.tuple[1] == 0:
            with job:
                for pool in pools:
                    pool.map_async(time.sleep, [0.2] * 5, 1)

    def loop():
        jobs = space.jobs("job", int, lease=2, tries=1, until_done=True)
        if os.environ.get("PLAIN"):
            for job in jobs:
                work(job)
        else:
            for _, job in enumerate(jobs):
                work(job)

    space.out_many([("job", 0), ("job", 1)])
    worker = threading.Thread(target=loop, daemon=True)
    worker.start()
    worker.join(7)
    ended = not worker.is_alive()
    for pool in pools:
        pool.terminate()
    verdict(ended, f"ended: {ended}, held: {[job.tuple for job in space.held('job', int)]}")
