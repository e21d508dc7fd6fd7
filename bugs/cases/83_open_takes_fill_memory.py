"""A node stays within --memory: it holds clients back, or refuses them with `overloaded`. Here
3,000 callers each probe with open patterns that name an ID, one at a time, with no fault and no
stored data. With CONTROL=1 they all use one pattern."""

import asyncio
import os
import time

from harness.cluster import Cluster, verdict

from shardline import Overloaded, aio

memory, callers = int(os.environ.get("MEMORY", 128)), int(os.environ.get("CALLERS", 3000))
with Cluster("--memory", f"{memory}MiB") as c:
    time.sleep(2)
    done, longest, peak, end = 0, 0, 0, time.time() + 20

    async def caller(space, i):
        global done, longest
        while time.time() < end:
            n, began = 0 if os.environ.get("CONTROL") else done * callers + i, time.time()
            try:
                await space.try_take(str, n)
            except Overloaded:
                await asyncio.sleep(0.1)
            done, longest = done + 1, max(longest, time.time() - began)

    async def watch():
        global peak
        while time.time() < end:
            peak = max(peak, *c.rss())
            await asyncio.sleep(0.1)

    async def main():
        spaces = [await aio.connect(a) for a in c.addrs]
        await asyncio.gather(watch(), *(caller(spaces[i % 3], i) for i in range(callers)))

    asyncio.run(main())
    verdict(
        peak <= 1.5 * memory,
        f"{done} takes, the longest {longest:.1f} s; a node of {memory} MiB used {peak} MiB",
    )
