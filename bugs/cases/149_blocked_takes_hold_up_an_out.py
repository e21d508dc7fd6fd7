"""An asyncio program has a task waiting for each of 17,000 replies, and then writes them through
the same space. Right: a blocked call holds up no other, or the calls past the limit of 16,384 are
refused with a message. With CONTROL=1 there are 16,000 tasks."""

import contextlib
import os
import subprocess

from harness.cluster import Cluster, verdict

PROGRAM = """
import asyncio, sys, shardline
from shardline import aio
async def main(count):
    space = await aio.connect()
    waits = [asyncio.create_task(space.take("reply", n)) for n in range(count)]
    await asyncio.sleep(0)
    try:
        await space.out_many(("reply", n) for n in range(count))
        await asyncio.gather(*waits)
    except shardline.Refused as refusal: print(refusal)
asyncio.run(main(int(sys.argv[1])))
"""
count = 16000 if os.environ.get("CONTROL") else 17000
with Cluster(nodes=1, shards=4) as c:
    program = subprocess.Popen(
        [os.environ["SHARDLINE_PYTHON"], "-c", PROGRAM, str(count)], env=c.env
    )
    c.others.append(program)
    with contextlib.suppress(subprocess.TimeoutExpired):
        program.wait(45)
    verdict(
        program.poll() == 0,
        f"with {count} waiting tasks the program {'has not ended after 45 s' if program.poll() is None else f'ended with {program.poll()}'}",
    )
