"""An asyncio program asks for 40 values at once, under a time limit of 2 s, while the cluster is down. The time limit must fire, and
`close` must return. CONTROL=1 asks for two values."""

from userprog import *

PROGRAM = """
import asyncio, os, sys
from shardline import aio

async def main():
    async with await aio.connect() as space:
        refs = [await space.put(os.urandom(1000)) for _ in range(int(sys.argv[1]))]
        print("stored"); input()
        endings = await asyncio.gather(*(asyncio.wait_for(space.get(ref), 2) for ref in refs), return_exceptions=True)
        assert all(isinstance(each, asyncio.TimeoutError) for each in endings)
        print("timed out")
    print("closed")

asyncio.run(main())
"""
with Cluster(nodes=1, shards=4) as c:
    p = start(c, PROGRAM, 2 if CONTROL else 40)
    await_line(p, "stored")
    c.kill(0)
    go(p)
    in_time = ends(p, 25)
    if not in_time:
        p.send_signal(signal.SIGINT)
    stopped, lines = ends(p, 15), p.lines()
verdict(
    in_time and lines[-1] == "closed",
    "the time limits fired, and the client closed"
    if in_time
    else f"25 s after a time limit of 2 s, the program had printed {lines}; Ctrl-C {'ended' if stopped else 'did not end'} it in 15 s more",
)
