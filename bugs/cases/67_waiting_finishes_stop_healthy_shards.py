"""A `finish` waits while the shard of its results is down. That must hold up nothing else: writes
and takes on shards that have their majority go on, through the same node. Here 120 finishes with
results of 100 KB wait. (N=20 is the control.)"""

import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor as Pool

from harness.cluster import INT, STRING, Cluster, say, verdict

N = int(os.environ.get("N", 120))
with Cluster("--rebuild-after", "1h", nodes=5, shards=16) as c:
    time.sleep(4)
    c.kill(3)
    c.kill(4)
    time.sleep(3)  # some shards have lost their majority, and most have not
    names = [f"bag{i}" for i in range(60)]
    with Pool(60) as p:
        up = list(
            p.map(
                lambda n: (
                    c.http(0).post("rdp", pattern=[n, INT, STRING], timeout_ms=3000)[0] == 200
                ),
                names,
            )
        )
    jobs, *healthy = [n for n, u in zip(names, up, strict=False) if u]
    results = names[up.index(False)]
    h = c.http(0)
    h.must(
        "out",
        tuples=[[jobs, i, ""] for i in range(N + 1)]
        + [[healthy[1], i, "there"] for i in range(30)],
    )
    claims = [
        h.must("claim", pattern=[jobs, INT, STRING], lease_ms=600000)["claim"] for _ in range(N)
    ]

    def finish(claim):
        return c.http(0, 20).post(
            "finish", claim=claim, tuple=[results, 1, os.urandom(50000).hex()], timeout_ms=3000
        )

    with Pool(N) as p:
        list(p.map(finish, claims))
    say("the finishes' callers have given up; backlog", c.metric(0, "shardline_backlog_bytes"))

    stuck = []

    def owed(what, op, **body):
        s, r = c.http(0, 20).post(op, timeout_ms=5000, **body)
        if s != 200:
            stuck.append(what)
            say(what, s, str(r)[:100])

    owed("a tiny out to the jobs' shard", "out", tuple=[jobs, 0, "x"])
    owed("an out of 100 KB to another shard", "out", tuple=[healthy[0], 0, "x" * 100000])
    for i in range(50):  # idle workers, which wait for something else
        threading.Thread(
            target=lambda i=i: c.http(0, 100).post("in", pattern=[healthy[2], i, STRING]),
            daemon=True,
        ).start()
    time.sleep(1)
    for i in range(30):
        if len(stuck) < 5:
            owed("a take of a stored tuple", "in", pattern=[healthy[1], i, STRING])
            time.sleep(0.5)
    verdict(
        not stuck,
        f"{len(stuck)} requests to healthy shards got no answer in 5 s: {sorted(set(stuck))}",
    )
