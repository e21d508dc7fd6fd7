"""`space.work` gets SIGTERM while its cluster is frozen. docs/python.md says that storing earlier
results "may take up to 12 s in an outage". Right: the process is gone within 15 s. With CONTROL=1
the cluster runs."""

import os
import signal
import subprocess
import time

from harness.cluster import Cluster, verdict

PROGRAM = """
import time, shardline
def dock(job): time.sleep(0.02); job.out("result", job.tuple[1])
shardline.connect().work(dock, "job", int, processes=2)
"""
with Cluster(nodes=1, shards=4) as c:
    c.http().must("out", tuples=[["job", n] for n in range(2000)])
    worker = subprocess.Popen([os.environ["SHARDLINE_PYTHON"], "-c", PROGRAM], env=c.env)
    c.others.append(worker)
    c.http().must("rd", pattern=["result", 50])
    if not os.environ.get("CONTROL"):
        c.kill(0, signal.SIGSTOP)
    time.sleep(1)
    began = time.time()
    worker.terminate()
    worker.wait(60)
    took = time.time() - began
    verdict(took < 15, f"the worker ended {took:.0f} s after SIGTERM")
