"""In asyncio, "any number of tasks may share a space" (python.md), and a call can be cancelled. The node is frozen for 20 s.
Meanwhile 64 tasks each put a value under asyncio.wait_for with a limit of 2 s. They must end within 10 s, and store nothing.
With CONTROL=1 there are 2 tasks."""

from lib import *
import asyncio
from shardline import aio


async def main(c):
    async with await aio.connect(c.addrs) as space:
        await space.out("hello")
        c.kill(0, signal.SIGSTOP)
        threading.Timer(20, c.kill, (0, signal.SIGCONT)).start()
        began, data = time.time(), os.urandom(1000)

        async def put():
            try:
                await asyncio.wait_for(space.put(data), 2)
            except asyncio.TimeoutError:
                return time.time() - began

        ends = await asyncio.gather(*(put() for _ in range(2 if os.environ.get("CONTROL") else 64)))
        await asyncio.sleep(max(0, began + 22 - time.time()))
        return ends


with Cluster(nodes=1, shards=4) as c:
    ends = asyncio.run(main(c))
    stored = len(c.cli("value", "list").stdout.splitlines())
verdict(
    max(ends) < 10 and stored == 0,
    f"{len(ends)} puts with a limit of 2 s timed out after {min(ends):.0f} to {max(ends):.0f} s, and {stored} of them were stored",
)
