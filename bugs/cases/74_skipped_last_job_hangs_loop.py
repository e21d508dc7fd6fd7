"""A `jobs` loop goes on to its next job without ending the present one. Right: that job fails one
lease later, also if it is the campaign's last, so that an until_done loop parks it and ends."""

import contextlib
import os
import subprocess

from harness.cluster import INT, Cluster, verdict

PROGRAM = """
import shardline
for job in shardline.connect().jobs("job", int, until_done=True, lease=1, tries=2):
    if job.tuple[1] == 0:
        del job
        continue
    with job: job.out("result", job.tuple[1])
"""
with Cluster(nodes=1, shards=4) as c:
    c.http().must("out", tuples=[["job", i] for i in range(5)])
    worker = subprocess.Popen([os.environ["SHARDLINE_PYTHON"], "-c", PROGRAM], env=c.env)
    c.others.append(worker)
    with contextlib.suppress(subprocess.TimeoutExpired):
        worker.wait(30)
    left = c.http().must("count", pattern=["job", INT])
    verdict(
        worker.poll() == 0 and left["parked"] == 1,
        f"exit {worker.poll()} after 30 leases at most; {left['claimed']} claimed, {left['parked']} parked",
    )
