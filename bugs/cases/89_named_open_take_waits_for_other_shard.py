"""A blocked take is woken whenever a match exists and the match's shard has a reachable majority.
That should hold for a take with a request ID too. Two of five nodes are dead, so some shards are
down, but every tuple here is on one that serves. With CONTROL=1 the takes have no ID."""

import os
import time

from harness.cluster import ANY, INT, Cluster, threads, verdict

takes = 40
with Cluster(nodes=5) as c:
    time.sleep(3)
    c.kill(3)
    c.kill(4)
    time.sleep(2)
    name = next(
        n
        for n in (f"job{i}" for i in range(99))
        if c.http().post("count", pattern=[n, INT], timeout_ms=500)[0] == 200
    )
    c.http().must("out", tuples=[[name, n] for n in range(takes)])
    codes = {}

    def take(i):
        named = {} if os.environ.get("CONTROL") else {"id": f"take-{i}"}
        op = "in" if named else "claim"  # Over HTTP, only a claim may have no ID.
        codes[i] = c.http(i % 3).post(op, pattern=[ANY, i], timeout_ms=15000, **named)[0]

    threads(takes, take)
    waiting = c.http().must("count", pattern=[name, INT])["waiting"]
    verdict(
        waiting == 0,
        f"{sum(s != 200 for s in codes.values())} of {takes} takes were not woken in 15 s, while {waiting} matches waited on a healthy shard",
    )
