"""The program and its jobs share no random numbers (bug 360). A thread of the program makes jobs
with one unseeded generator while `space.work` runs them, and the function draws from it too.
CONTROL=1 makes the jobs before `work` starts."""

import os
import threading
import time

import numpy
from harness.cluster import Cluster, verdict

import shardline

JOBS = 20
generator = numpy.random.default_rng()


def propose():
    time.sleep(2)
    space.out_many(("job", generator.random()) for _ in range(JOBS))
    feeding.finish()


def simulate(job):
    job.out("sample", job.tuple[1], generator.random())


with Cluster(nodes=1, shards=4) as c, shardline.connect(c.addrs[0]) as space:
    space.out("job", 0.0)
    feeding = space.claim("job", float)  # the campaign is not done while this is held
    (feeder := threading.Thread(target=propose)).start()
    if os.environ.get("CONTROL"):
        feeder.join()
    space.work(simulate, "job", float, processes=2, until_done=True)
    numbers = [number for sample in space.scan("sample", float, float) for number in sample[1:]]
    assert len(numbers) == 2 * JOBS
    verdict(len(set(numbers)) == 2 * JOBS, f"{len(set(numbers))} of {2 * JOBS} numbers differ")
