"""`space.work` runs a job of 20 s in one of its two processes, with `idle_timeout=3`, and the
cluster is out of reach for 6 s. The loop has a job, so it is not idle. Right: the job runs on, its
result is stored, and `work` returns. With CONTROL=1 `until_done` takes the place of
`idle_timeout`."""

import os
import signal
import subprocess
import time

from harness.cluster import INT, Cluster, verdict

PROGRAM = """
import os, time, shardline
def dock(job):
    print("started", flush=True); time.sleep(20); job.out("result", job.tuple[1])
ending = {"until_done": True} if os.environ.get("CONTROL") else {"idle_timeout": 3}
shardline.connect().work(dock, "job", int, processes=2, **ending)
"""
with Cluster(shards=4) as c:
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
    for i in range(3):
        c.kill(i, signal.SIGSTOP)
    time.sleep(6)
    for i in range(3):
        c.kill(i, signal.SIGCONT)
    said = (worker.communicate(timeout=60)[1].strip().splitlines() or ["nothing"])[-1]
    stored = c.http().must("count", pattern=["result", INT])["waiting"]
    verdict(
        stored == 1 and worker.returncode == 0,
        f"{stored} of 1 results stored, exit {worker.returncode}; the worker said: {said[:110]}",
    )
