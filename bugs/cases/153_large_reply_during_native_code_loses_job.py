"""A job runs native code that holds the interpreter lock for 40 s. Another thread of the worker
waits for a new model, and one of 500 kB is written meanwhile. Nothing fails. docs/python.md says
that the job "is kept for any length of time". Right: its result is stored at the first try. With
CONTROL=1 the model has 5 kB."""

import os
import subprocess
import time

from harness.cluster import INT, Cluster, verdict

PROGRAM = """
import ctypes, threading, time, shardline
space = shardline.connect()
threading.Thread(target=space.read, args=("model", str), daemon=True).start()
with space.claim("job", int) as job:
    time.sleep(0.5); print("started", flush=True)
    ctypes.PyDLL(None).sleep(40)  # native code that keeps the lock
    job.out("result", 1)
"""
with Cluster(nodes=1, shards=4) as c:
    c.http().must("out", tuple=["job", 1])
    worker = subprocess.Popen(
        [os.environ["SHARDLINE_PYTHON"], "-c", PROGRAM],
        env=c.env,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
    )
    c.others.append(worker)
    worker.stdout.readline()
    time.sleep(1)
    c.http().must("out", tuple=["model", "w" * (5_000 if os.environ.get("CONTROL") else 500_000)])
    said = (worker.communicate(timeout=90)[1].strip().splitlines() or ["nothing"])[-1]
    stored = c.http().must("count", pattern=["result", INT])["waiting"]
    verdict(stored == 1, f"{stored} of 1 results stored; the worker said: {said[:100]}")
