"""Elections and restarts do not start a delay again, and time in which the cluster is down counts
(docs/priorities.md). That must hold from the moment at which the `out` is acknowledged. CONTROL=1
crashes half a second later."""

import os
import time

from harness.cluster import Cluster, verdict

DELAY = 6
with Cluster(shards=4) as c:
    waits = []
    for n in range(3):
        c.http().must("out", tuple=["job", n], delay_ms=DELAY * 1000)
        if os.environ.get("CONTROL"):
            time.sleep(0.5)
        for p in c.procs.values():
            p.kill()
        for p in c.procs.values():
            p.wait()
        time.sleep(DELAY + 1)
        for i in range(3):
            c.start(i)
        assert c.ready()
        start = time.time()
        c.http().must("in", pattern=["job", n], timeout_ms=30000)
        waits.append(round(time.time() - start, 1))
    verdict(
        max(waits) < DELAY / 2,
        f"a tuple that was overdue at the restart appeared after {waits} s; its delay was {DELAY} s",
    )
