"""docs/http.md: "However short its time-out is, an `in` or `claim` whose pattern has one shard gets
a match that is free." Here the take has an `id`, as that page advises, and is the first to ask for
a value in the second field of a bag of 100,000. CONTROL=1 leaves the `id` out."""

import os

from harness.cluster import INT, Cluster, verdict

ROUNDS, missed = 5, 0
with Cluster(shards=4) as c:
    h = c.http()
    for n in range(ROUNDS):
        c.load((f"{i},{i}\n" for i in range(100_000)), "--as", f"job{n}")
        name = {} if os.environ.get("CONTROL") else {"id": f"take-{n}"}
        status, reply = h.post("in", pattern=[f"job{n}", 99_999, INT], timeout_ms=1, **name)
        assert status in (200, 504), reply
        missed += status == 504
verdict(not missed, f"{missed} of {ROUNDS} takes timed out beside a free match")
