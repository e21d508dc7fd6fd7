"""A function must give the same results under `space.work` as in a plain loop, and docs/python.md
says "seed from the job". Each function here does, by a way of NumPy's. CONTROL=1 builds the
program's variables inside the function."""

import os
import subprocess

from harness.cluster import Cluster, verdict

N = 40
WAYS = {
    "spawn": (
        "seeds = SeedSequence(1).spawn(N)",
        "return default_rng(seeds[n].spawn(2)[0]).random()",
    ),
    "state": (
        "bits = PCG64(1); rng = Generator(bits)",
        "bits.state = PCG64(n).state; return rng.random()",
    ),
    "advance": (
        "rngs = [default_rng(1) for _ in range(N)]",
        "rngs[n].bit_generator.advance(1000 * n); return rngs[n].random()",
    ),
}
WORK = """
import shardline
from numpy.random import PCG64, Generator, SeedSequence, default_rng
N = {N}
{outside}
def simulate(n): {inside}; {body}
space = shardline.connect()
space.out_many(("{way}-job", n) for n in range(N))
space.work(lambda job: job.out("{way}", job.tuple[1], simulate(job.tuple[1])), "{way}-job", int, processes=4, until_done=True)
print(sum(r[2] == simulate(r[1]) for r in space.scan("{way}", int, float)))
"""

right = {}
with Cluster(nodes=1, shards=4) as c:
    for way, (setup, body) in WAYS.items():
        outside, inside = ("pass", setup) if os.environ.get("CONTROL") else (setup, "pass")
        program = WORK.format(N=N, way=way, outside=outside, inside=inside, body=body)
        right[way] = int(
            subprocess.run(
                [os.environ["SHARDLINE_PYTHON"], "-c", program],
                env=c.env,
                stdout=subprocess.PIPE,
                check=True,
                timeout=50,
            ).stdout
        )
verdict(
    set(right.values()) == {N},
    f"of {N} results, these equal a plain loop's: {right}; every worker exits with 0",
)
