"""All three nodes die under a worker that never lacks jobs, and one returns 10 s before the others.
The bill should book that time as an outage, and under a second for each slot as idle.
With CONTROL=1 the three return together."""

import os
import subprocess
import time

from harness.cluster import Cluster, verdict

SLOTS = 8


def idle_seconds(c):
    time.sleep(15)  # The worker's reports arrive meanwhile.
    (bill,) = c.http().call("GET", "/v1/bags")[1]["bills"]
    return bill["paid_s"] * bill["lost_by_cause"].get("idle", 0) / 100


with Cluster(shards=4) as c:
    c.http().must("out", tuples=[["job", n] for n in range(1000)])
    work = "work", '("job", ?int)', "--jobs", SLOTS, "--", "sh", "-c", "sleep 2"
    c.spawn(*work, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    before = idle_seconds(c)
    for i in range(3):
        c.kill(i)
    time.sleep(10)
    for i in range(3):
        if i == (0 if os.environ.get("CONTROL") else 1):
            time.sleep(10)
        c.start(i, "--listen", c.addrs[i], "--memory-dir", c.dir / f"mem{i}")
    assert c.ready()
    idle = (idle_seconds(c) - before) / SLOTS
verdict(idle < 1, f"the outage added {idle:.1f} s of idle time for each slot")
