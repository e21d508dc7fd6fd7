"""A Python job whose tuples and updates together are over one request's limit. Right: the job is
refused with TooLarge, or fails and is parked, and the loop goes on to the other jobs. The request
is not sent again for ever."""

import os
import subprocess

from harness.cluster import INT, Cluster, say, verdict

PROGRAM = """
import sys, shardline
def run(job):
    name, n = job.tuple
    if n == 0:  # 8 checkpoints of 400 kB
        for part in range(8): job.update(shardline.set(("model", part, bytes), ("model", part, bytes(400_000))))
    job.out("result", name, n)
space = shardline.connect()
if sys.argv[1] == "work": space.work(run, "work", int, until_done=True, tries=2)
else:
    for job in space.jobs("jobs", int, until_done=True, tries=2, keep_going=True):
        with job: run(job)
"""
with Cluster(nodes=1, shards=4) as c:
    h, hung = c.http(), []
    for name in "work", "jobs":
        h.must("out", tuples=[[name, i] for i in range(5)])
        try:
            subprocess.run(
                [os.environ["SHARDLINE_PYTHON"], "-c", PROGRAM, name],
                env=c.env,
                capture_output=True,
                text=True,
                timeout=30,
                check=True,
            )
        except subprocess.TimeoutExpired as e:
            hung.append(name)
            say("its log:", e.stderr)
        say(
            name,
            h.must("count", pattern=[name, INT]),
            "results:",
            h.must("count", pattern=["result", name, INT]),
        )
    verdict(not hung, f"loops that had not ended after 30 s: {hung}")
