"""No two children of `space.work` draw the same numbers (bug 361). Each job jumps the program's
unseeded generator ahead, and draws. CONTROL=1 uses one process."""

import os
import time

import numpy
from harness.cluster import Cluster, verdict

import shardline

JOBS = 12
PROCESSES = 1 if os.environ.get("CONTROL") else 4
bits = numpy.random.PCG64()


def simulate(job):
    time.sleep(0.1)
    bits.state = bits.jumped().state
    job.out("sample", numpy.random.Generator(bits).random())


with Cluster(nodes=1, shards=4) as c, shardline.connect(c.addrs[0]) as space:
    space.out_many(("job", n) for n in range(JOBS))
    space.work(simulate, "job", int, processes=PROCESSES, until_done=True)
    different = len(set(space.scan("sample", float)))
    verdict(different == JOBS, f"{different} of {JOBS} numbers differ")
