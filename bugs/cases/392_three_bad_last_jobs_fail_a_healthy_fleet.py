"""A healthy campaign with scattered bad molecules ends with 0, as in 0.2. One worker is busy with 16
jobs, of which every other is bad, while a second gets the last few. Three of those are bad in a
row. CONTROL=1 makes that two."""

import os
import subprocess
import time

from harness.cluster import FLOAT, INT, Cluster, verdict

LAST_BAD = 2 if os.environ.get("CONTROL") else 3
JOBS = [["job", n, 6.0, 1 - n % 2] for n in range(16)]
JOBS += [["job", 16 + n, 0.1, int(n >= 6 - LAST_BAD)] for n in range(6)]
with Cluster(nodes=1, shards=1) as c:
    h, fleet = c.http(), []
    h.must("out", tuples=JOBS)
    for slots in 16, 1:
        work = "work", '("job", ?int, ?float, ?int)', "--until-done", "--tries", 1, "-j", slots
        fleet.append(
            c.spawn(*work, "--", "sh", "-c", "sleep $2; exit $3", stderr=subprocess.DEVNULL)
        )
        while h.must("count", pattern=["job", INT, FLOAT, INT])["claimed"] < 16:
            time.sleep(0.1)
    codes = [worker.wait() for worker in fleet]
    verdict(not any(codes), f"the healthy workers exited with {codes}")
