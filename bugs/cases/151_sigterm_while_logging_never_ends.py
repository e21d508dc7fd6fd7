"""SIGTERM ends a Python worker, also in an outage. A worker's main thread logs its progress when
the cluster goes down and a scheduler stops the worker. It must be gone within 20 s. CONTROL=1 has
it print those lines in place of logging them."""

import subprocess
import sys
import time

from harness.cluster import Cluster, verdict

WORKER = """
import logging, os, sys, shardline
logging.basicConfig(level=logging.INFO, filename=os.devnull)
say = (lambda line: print(line, file=sink)) if os.environ.get("CONTROL") else logging.info
sink = open(os.devnull, "w")
with shardline.connect().claim("job", int) as job:
    print("ready", flush=True)
    for step in range(10**12): say(f"step {step}")
"""
WORKERS = 20
with Cluster(shards=8) as c:
    c.http().must("out", tuples=[["job", n] for n in range(WORKERS)])
    workers = [
        subprocess.Popen([sys.executable, "-c", WORKER], env=c.env, stdout=subprocess.PIPE)
        for _ in range(WORKERS)
    ]
    c.others += workers
    [worker.stdout.readline() for worker in workers]
    [c.kill(i) for i in range(3)]
    time.sleep(2)
    [worker.terminate() for worker in workers]
    time.sleep(20)
    left = sum(worker.poll() is None for worker in workers)
    verdict(not left, f"{left} of {WORKERS} workers still ran 20 s after SIGTERM")
