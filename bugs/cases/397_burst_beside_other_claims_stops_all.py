"""One space cannot stop the claims of the others (bug 378). On a node of 256 MiB, a space has 12 jobs
of 1 MB running, about a quarter of the claims' share. Then 150 workers of a second space each claim
1 MB at once. Right, as in 0.2: a third space, which holds no claim, still gets its tiny job.
With CONTROL=1 those workers claim one after another."""

import asyncio
import os

from harness.cluster import Cluster, verdict

import shardline.aio

STEADY, WORKERS, TRIES = 12, 150, 5


async def claim(space, name, pause=0):
    await asyncio.sleep(pause)
    try:
        return await space.claim(name, bytes, timeout=10)
    except shardline.Overloaded:
        return None


async def main(c):
    space = await shardline.aio.connect(c.addrs[0])
    for name in "steady", "small":
        await space.create_space(name)
    steady, small = space.space("steady"), space.space("small")
    await small.out("job", b"")
    for _ in range(STEADY):
        await steady.out("job", os.urandom(1_000_000))
    for n in range(WORKERS):
        await space.out(f"job{n % 64}", os.urandom(1_000_000))
    held = [await claim(steady, "job") for _ in range(STEADY)]
    workers = [await shardline.aio.connect(c.addrs[0]) for _ in range(WORKERS)]
    step = 0.05 if os.environ.get("CONTROL") else 0
    held += await asyncio.gather(
        *(claim(worker, f"job{n % 64}", n * step) for n, worker in enumerate(workers))
    )
    refusals = 0
    while refusals < TRIES and await claim(small, "job", pause=1) is None:
        refusals += 1
    count = len(held) - held.count(None)
    return refusals == 0, f"beside {count} claims, the tiny job was refused {refusals} times"


with Cluster("--memory", "256MiB", nodes=1) as c:
    verdict(*asyncio.run(main(c)))
