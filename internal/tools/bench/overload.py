"""Keeps a number of jobs open until its input ends, and prints a dot for each one that is done."""

import asyncio
import sys

import shardline
from shardline import aio


async def run_jobs(space: aio.Space, poses: int, stop: asyncio.Future) -> None:
    while not stop.done():
        try:
            job = await space.claim("job", int)
        except shardline.Overloaded:
            await asyncio.sleep(0.1)
            continue
        for pose in range(poses):
            job.out("result", job.tuple[1], pose)
        await job.finish()
        print(end=".")


async def main(addrs: str, name: str, credentials: str, jobs: str, poses: str) -> None:
    stop = asyncio.get_running_loop().run_in_executor(None, sys.stdin.read)
    async with await aio.connect(addrs, space=name, credentials=credentials or None) as space:
        running = asyncio.gather(*(run_jobs(space, int(poses), stop) for _ in range(int(jobs))))
        while not running.done():
            await asyncio.wait([running], timeout=0.02)
            sys.stdout.flush()
        running.result()


asyncio.run(main(*sys.argv[1:]))
