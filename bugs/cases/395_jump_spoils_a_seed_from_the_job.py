"""A generator that each job seeds gives a plain loop's numbers (docs/python.md), as in release 0.2.
Each job sets the program's generator to the stream of its own number, draws, and restores it.
CONTROL=1 takes that stream from a copy of the generator."""

import copy
import os
import time

import numpy
from harness.cluster import Cluster, verdict

import shardline

JOBS = 12
bits = numpy.random.PCG64(42)
rng = numpy.random.Generator(bits)


def sample(n):
    start, base = bits.state, copy.deepcopy(bits) if os.environ.get("CONTROL") else bits
    bits.state = base.jumped(n + 1).state
    number = rng.random()
    bits.state = start
    return number


def simulate(job):
    time.sleep(0.2)
    job.out("sample", job.tuple[1], sample(job.tuple[1]))


plain = {("sample", n, sample(n)) for n in range(JOBS)}
with Cluster(nodes=1, shards=4) as c, shardline.connect(c.addrs[0]) as space:
    space.out_many(("job", n) for n in range(JOBS))
    space.work(simulate, "job", int, processes=4, until_done=True)
    same = len(plain & set(space.scan("sample", int, float)))
    verdict(same == JOBS, f"{same} of {JOBS} jobs drew the numbers of a plain loop")
