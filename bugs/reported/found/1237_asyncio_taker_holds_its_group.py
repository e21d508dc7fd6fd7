"""A member that an asyncio program has received does not hold its group. CONTROL=1 sleeps without the interpreter's lock."""

import shardline
from common import *

with Cluster(nodes=1, shards=1) as c, shardline.connect(c.addrs) as space:
    space.group([("member", 1)], then=("last", 1))
    start(
        c,
        f"""
import asyncio, ctypes
from shardline import aio
sleep = ctypes.{"CDLL" if CONTROL else "PyDLL"}(None).sleep
async def main():
    space = await aio.connect()
    await space.take("member", int)
    sleep(60)
asyncio.run(main())
""",
    )
    last = c.cli("rd", '("last", ?int)', "--timeout", "15s").stdout
    verdict(bool(last), f"a read of the last job, which waited up to 15 s, gave {last!r}")
