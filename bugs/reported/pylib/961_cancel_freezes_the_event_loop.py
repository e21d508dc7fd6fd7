"""An asyncio program awaits a call through `run_in_executor`, as the manual says, under a time limit of 2 s. The cluster is down for
20 s. The program's other tasks must go on, and a thread's `map(timeout=2)` must raise in time. CONTROL=1 leaves the cluster up."""

from userprog import *

PROGRAM = """
import asyncio, json, time
from shardline import aio

def timed_map(executor):
    began = time.monotonic()
    try: list(executor.map(abs, range(3), timeout=2))
    except Exception: return time.monotonic() - began

async def main():
    longest = 0
    async def heartbeat():
        nonlocal longest
        while True:
            began = time.monotonic()
            await asyncio.sleep(0.05)
            longest = max(longest, time.monotonic() - began)
    async with await aio.connect() as space:
        executor = space.executor()
        call = asyncio.get_running_loop().run_in_executor(executor, pow, 2, 10)  # There is no worker, so it waits.
        await asyncio.sleep(0.5)
        print("submitted"); input()
        beating, mapping = asyncio.create_task(heartbeat()), asyncio.create_task(asyncio.to_thread(timed_map, executor))
        try: await asyncio.wait_for(call, 2)
        except asyncio.TimeoutError: await asyncio.sleep(0.2)
        print(json.dumps([longest, await mapping]))

asyncio.run(main())
"""
with Cluster(nodes=1, shards=4) as c:
    p = start(c, PROGRAM)
    await_line(p, "submitted")
    if not CONTROL:
        c.kill(0)
    go(p)
    if not ends(p, 20):
        c.start(0)
    assert ends(p, 60), p.errors()
    frozen, mapped = json.loads(p.lines()[-1])
verdict(
    frozen < 8 and mapped < 12,
    f"the event loop stood still for {frozen:.1f} s, and map(timeout=2) raised after {mapped:.1f} s",
)
