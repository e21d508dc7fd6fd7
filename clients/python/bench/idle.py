"""The CPU that local nodes spend on blocked Python workers, each with its own connection."""

from __future__ import annotations

import argparse
import asyncio
import multiprocessing
import os
import resource
import time
from pathlib import Path

from shardline import aio, testing

PER_PROCESS = 250
SETTLING_SECONDS = 24


async def wait_for_jobs(addresses: str) -> None:
    takes = []
    for _ in range(PER_PROCESS):
        space = await aio.connect(addresses)
        takes.append(asyncio.create_task(space.take("job", int)))
        await asyncio.sleep(0.014)  # so that their pings are spread over a whole period
    await asyncio.gather(*takes)


def work(addresses: str) -> None:
    asyncio.run(wait_for_jobs(addresses))


def cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=6000)
    parser.add_argument("--seconds", type=float, default=14)
    args = parser.parse_args()
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    processes = args.workers // PER_PROCESS
    with (
        testing.cluster(nodes=3, shards=64) as cluster,
        multiprocessing.get_context("fork").Pool(processes) as pool,
        cluster.connect() as space,
    ):
        pids = [node["pid"] for node in space.status()["nodes"]]
        done = pool.map_async(work, [cluster.addresses] * processes, 1)
        time.sleep(SETTLING_SECONDS)
        before = [cpu_seconds(pid) for pid in pids]
        time.sleep(args.seconds)
        used = [cpu_seconds(pid) - start for pid, start in zip(pids, before, strict=True)]
        space.out_many(("job", n) for n in range(processes * PER_PROCESS))
        done.get()
    print("percent of a core, by node:", *(f"{100 * cpu / args.seconds:.1f}" for cpu in used))


if __name__ == "__main__":
    main()
