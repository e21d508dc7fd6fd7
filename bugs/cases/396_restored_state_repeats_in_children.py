"""No two children of `space.work` draw the same numbers (docs/python.md, bug 361). Each job saves
the state of the program's unseeded generator, restores it after a step that happens to draw
nothing, and then draws. CONTROL=1 does not restore it."""

import os
import time

import numpy
from harness.cluster import Cluster, verdict

import shardline

JOBS = 12
rng = numpy.random.default_rng()


def simulate(job):
    saved = rng.bit_generator.state
    time.sleep(0.2)
    if not os.environ.get("CONTROL"):
        rng.bit_generator.state = saved
    job.out("sample", rng.random())


with Cluster(nodes=1, shards=4) as c, shardline.connect(c.addrs[0]) as space:
    space.out_many(("job", n) for n in range(JOBS))
    space.work(simulate, "job", int, processes=4, until_done=True)
    different = len(set(space.scan("sample", float)))
    verdict(different == JOBS, f"{different} of {JOBS} numbers differ")
