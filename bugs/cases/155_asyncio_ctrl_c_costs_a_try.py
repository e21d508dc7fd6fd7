"""An asyncio worker is stopped with Ctrl-C four times in the same long job, which has one try.
Right: Ctrl-C is always free, so the job still waits. With CONTROL=1 the worker uses the blocking
calls. It needs Python 3.11 or later."""

import os
import signal
import subprocess
import time

from harness.cluster import INT, Cluster, verdict

BLOCKING = """
import time, shardline
with shardline.connect().claim("job", int, tries=1):
    print(flush=True); time.sleep(600)
"""
ASYNCIO = """
import asyncio
from shardline import aio
async def main():
    async with await aio.connect() as space, await space.claim("job", int, tries=1):
        print(flush=True); await asyncio.sleep(600)
asyncio.run(main())
"""
with Cluster(nodes=1, shards=4) as c:
    c.http().must("out", tuple=["job", 1])
    for _ in range(4):
        worker = subprocess.Popen(
            [
                os.environ["SHARDLINE_PYTHON"],
                "-c",
                BLOCKING if os.environ.get("CONTROL") else ASYNCIO,
            ],
            env=c.env,
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
            preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
        )
        c.others.append(worker)
        worker.stdout.readline()
        time.sleep(0.2)
        worker.send_signal(signal.SIGINT)
        worker.wait(20)
    left = c.http().must("count", pattern=["job", INT])
    verdict(
        left["waiting"] == 1,
        f"after four Ctrl-Cs the job is {'parked' if left['parked'] else 'waiting' if left['waiting'] else 'claimed'}",
    )
