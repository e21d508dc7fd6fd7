"""A job whose take is undone keeps its save. The take's output is a full device, so the command
puts the job back. CONTROL=1 leaves the take out."""

import os
import time

from harness.cluster import BIN, Cluster, verdict

JOB = '("job", ?int)'
SAVE = "cd $SHARDLINE_SCRATCH; echo 1 > state; $0 save state; exit 1"

with Cluster(nodes=1, shards=4) as c, open("/dev/full", "w") as full:
    c.http().must("out", tuples=[["job", 1]])
    c.cli("work", JOB, "--limit=1", "--", "sh", "-c", SAVE, BIN)
    time.sleep(3)
    if not os.environ.get("CONTROL"):
        c.spawn("inp", JOB, stdout=full).wait()
    job = c.http().must("claim", pattern=["job", 1])
    verdict("saved" in job, f"the job is back with the keys {sorted(job)}")
