"""In a full keyed bag, no job on a far shard is passed over for ever (P78, docs/cluster.md; bug
287). One worker pauses for 6 s after each finish. Each shard hands out its lowest key, so the keys
that the worker gets show which shards it reaches. Its own node leads two of the six. CONTROL=1
makes the pause 2 s."""

import subprocess
import sys
import time

from harness.cluster import Cluster, verdict

WORK = """
import os, shardline, sys, time
space = shardline.connect(sys.argv[1], space="s")
space.out_many(("job", key) for key in range(24) for _ in range(100))
for n in range(8):
    if n: time.sleep(2 if os.environ.get("CONTROL") else 6)
    job = space.claim("job", int)
    print(job.tuple[1])
    job.finish()
"""
with Cluster(shards=6) as c:
    time.sleep(3)
    assert c.cli("space", "create", "s", "--key", "job:1").returncode == 0
    keys = subprocess.run(
        [sys.executable, "-c", WORK, c.addrs[0]],
        env=c.env,
        timeout=60,
        check=True,
        stdout=subprocess.PIPE,
        text=True,
    ).stdout.split()
    verdict(len(set(keys)) > 3, f"eight jobs came from {len(set(keys))} of 6 shards: keys {keys}")
