"""900,000 claims on one shard, which is within the limit, are not renewed and run out at about one
moment, as when the batch job that held them is killed. The jobs are back within a few seconds, with
no election, and others do not wait a second. (N=20000 is the control.)"""

import os
import time

from harness.bystander import Watch
from harness.cluster import INT, Cluster, say, verdict

N = int(os.environ.get("N", 900000))
with Cluster() as c:
    c.load((f"{i}\n" for i in range(N)), "--as", "job")
    h, held, due = c.http(0), 0, time.time() + 30
    while held < N:
        held += len(
            h.must(
                "claim",
                pattern=["job", INT],
                max=1024,
                lease_ms=max(1000, int((due - time.time()) * 1000)),
            )["claims"]
        )

    def unplanned():
        return sum(c.metric(i, "shardline_unplanned_elections_total") for i in range(3))

    say("all claimed; unplanned elections since the founding ones:", unplanned() - 65)
    count = None
    with Watch(c, "until they run out and are back") as w:
        before = unplanned()
        while time.time() < due + 90:
            s, count = h.post("count", pattern=["job", INT], timeout_ms=10000)
            if os.environ.get("VERBOSE"):
                say(f"{time.time() - due:.0f} s", count, unplanned() - before, c.rss())
            if s == 200 and count["waiting"] == N:
                break
            time.sleep(2)
        late = time.time() - due
    elections = unplanned() - before
    verdict(
        late < 10 and elections == 0 and w.longest < 1,
        f"{late:.0f} s after the leases ended: {count}; {elections:.0f} unplanned elections; a tiny request waited {w.longest:.1f} s",
    )
