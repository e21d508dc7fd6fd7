"""docs/go.md: "A pattern with a value first and no `Any` goes to one shard." With two nodes of five
down, 0.2 answers `top` for every bag whose own shard serves. Today a pattern with a second float
field needs every shard. CONTROL=1 leaves the nodes up."""

import os
import time

from harness.cluster import FLOAT, INT, Cluster, verdict

with Cluster(nodes=5, shards=16) as c:
    time.sleep(12)  # for the replicas to spread
    h, names = c.http(), [f"result{n}" for n in range(8)]
    h.must("out", tuples=[[name, 1, 180.16, -7.5] for name in names])
    if not os.environ.get("CONTROL"):
        c.kill(3)
        c.kill(4)
        time.sleep(3)
    served = [
        name
        for name in names
        if h.post("scan", pattern=[name, INT, FLOAT, FLOAT], timeout_ms=1500)[0] == 200
    ]
    assert served
    ranked = [
        name
        for name in served
        if h.post("top", pattern=[name, INT, FLOAT, FLOAT], field=3, timeout_ms=2000)[0] == 200
    ]
verdict(
    ranked == served,
    f"{len(served)} of 8 bags can be scanned, and top answers for {len(ranked)} of those",
)
