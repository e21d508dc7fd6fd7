"""A `multiprocessing.Process` claims five jobs, finishes one and returns. Right: a normal exit
hands back the jobs still held, so the other four wait again and have lost no try. With CONTROL=1
the same function runs in the main process."""

import os
import subprocess
import time

from harness.cluster import INT, Cluster, verdict

PROGRAM = """
import multiprocessing, os, shardline
def worker():
    global space
    space = shardline.connect()
    space.claim_many("job", int, limit=5, tries=1, lease=2)[0].finish()
if os.environ.get("CONTROL"): worker()
else: multiprocessing.get_context("fork").Process(target=worker).start()
"""
with Cluster(nodes=1, shards=4) as c:
    c.http().must("out", tuples=[["job", n] for n in range(5)])
    subprocess.run(
        [os.environ["SHARDLINE_PYTHON"], "-c", PROGRAM], env=c.env, check=True, timeout=30
    )
    time.sleep(5)
    left = c.http().must("count", pattern=["job", INT])
    verdict(
        left["waiting"] == 4,
        f"of 4 jobs that never ran, {left['waiting']} are waiting and {left['parked']} are parked",
    )
