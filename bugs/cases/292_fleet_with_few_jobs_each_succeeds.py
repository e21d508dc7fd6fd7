"""Workers that park more than 7 last jobs because their machines broke do not all succeed
(docs/workers.md; bugs 30 and 244). Sixteen workers share a licence that expires when each has one
job left. They must not park those and all exit with 0. CONTROL=1 runs one worker with 16 slots."""

import os
import subprocess
import time

from harness.cluster import INT, Cluster, verdict

SLOTS = 16
WORKERS = 1 if os.environ.get("CONTROL") else SLOTS
SCRIPT = f'sleep 1; [ $2 -lt {SLOTS} ] || {{ echo "the licence has expired" >&2; exit 1; }}'
with Cluster(nodes=1, shards=1) as c:
    workers = [
        c.spawn(
            "work",
            '("job", ?int)',
            "--jobs",
            SLOTS // WORKERS,
            "--until-done",
            "--",
            "sh",
            "-c",
            SCRIPT,
            "sh",
            stderr=subprocess.DEVNULL,
        )
        for _ in range(WORKERS)
    ]
    time.sleep(2)
    c.http().must("out", tuples=[["job", n] for n in range(2 * SLOTS)])
    codes = [w.wait(60) for w in workers]
    parked = c.http().must("count", pattern=["job", INT])["parked"]
    verdict(
        any(codes) or not parked,
        f"{parked} of {2 * SLOTS} healthy jobs were parked, and {codes.count(0)} of {WORKERS} workers exited with 0",
    )
