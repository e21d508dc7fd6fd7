"""Small jobs of a keyed bag are claimed 1,024 at a time and held, far below the limit of a million
on each shard. Nodes of 256 MiB must refuse claims with `overloaded` before they pass their memory
by 15%. (N=500000 is the control.)"""

import os
import time

from harness.cluster import INT, Cluster, threads, verdict

N = int(os.environ.get("N", 4_000_000))
with Cluster("--memory", "256MiB") as c:
    c.http(0).call("PUT", "/v1/spaces/keyed", {"keys": {"job": 1}})
    c.load((f"{i}\n" for i in range(N)), "--as", "job", "--space", "keyed")
    held, ends, stop = [0] * 3, [], time.time() + 100

    def claim(i):
        h = c.http(i)
        while time.time() < stop and max(c.rss()) < 768:
            s, r = h.post(
                "claim", "keyed", pattern=["job", INT], max=1024, lease_ms=3600000, timeout_ms=10000
            )
            if s != 200:
                return ends.append(r["error"]["code"] if s else "no connection")
            held[i] += len(r["claims"])

    threads(3, claim)
    peak, elections = (
        max(c.rss("VmHWM")),
        sum(c.metric(i, "shardline_unplanned_elections_total") for i in range(3)) - 65,
    )  # less the founding ones
    verdict(
        peak <= 256 * 1.15 and "outcome_unknown" not in ends,
        f"{sum(held)} claims held, then {ends}; peak RSS {peak} MiB on 256; {elections:.0f} unplanned elections",
    )
