"""Other shards being down never blocks a take, and a write that needs only healthy shards goes
through. Here two of five nodes die, and 200 finishes of 60 KB wait for a shard that has lost its
majority. Requests for healthy shards, through the same node, must still be answered. With the
argument `control`, the same bytes wait as plain `out`s instead."""

import os
import sys
import threading
import time

from harness.cluster import INT, STRING, Cluster, say, threads

import shardline

CONTROL, JOBS, RESULT = "control" in sys.argv, 200, "x" * 60_000


def within(seconds, f):
    done = []

    def run():
        try:
            done.append(bool(f()))
        except Exception as e:
            say(repr(e))

    t = threading.Thread(target=run, daemon=True)
    t.start()
    t.join(seconds)
    return done == [True]


with Cluster(nodes=5, shards=64) as c:
    end = time.time() + 90  # until every node has its share of the replicas
    while time.time() < end and not all(c.metric(i, "shardline_replicas") >= 36 for i in range(5)):
        time.sleep(0.5)
    time.sleep(3)
    c.http(0).must("rdp", pattern=["warm"])
    c.kill(3)
    c.kill(4)
    time.sleep(4)
    state = {}

    def look(i):
        state[i] = (
            c.http(1).post("rdp", pattern=[f"bag{i}", INT, STRING], timeout_ms=2000)[0] == 200
        )

    threads(60, look)
    up, down = (
        [f"bag{i}" for i in sorted(state) if state[i] == healthy] for healthy in (True, False)
    )
    assert len(up) >= 9 and down, state
    jobs, results, others = up[0], down[0], up[1:9]
    h = c.http(0)
    h.must(
        "out", tuples=[[jobs, n, ""] for n in range(JOBS + 2)] + [[bag, 1, ""] for bag in others]
    )
    claims = [
        j["claim"]
        for j in h.must("claim", pattern=[jobs, INT, STRING], max=JOBS, lease_ms=600_000)["claims"]
    ]
    assert len(claims) == JOBS
    space = shardline.connect(c.addrs[0])

    def finish(n):
        time.sleep(n * 0.02)
        if CONTROL:
            c.http(0).post("out", tuple=[results, n, RESULT], timeout_ms=1000)
        else:
            c.http(0, 5).post(
                "finish", claim=claims[n], tuple=[results, n, RESULT], timeout_ms=1000
            )

    threads(JOBS, finish)  # these callers have all given up by the time that this returns
    time.sleep(3)
    say("backlog of node 0:", c.metric(0, "shardline_backlog_bytes"))

    served = {}
    checks = {
        f"HTTP in from {bag}": lambda bag=bag: (
            c.http(0).post("in", pattern=[bag, INT, STRING])[0] == 200
        )
        for bag in others
    }
    checks["library out of one small tuple to the jobs' shard"] = lambda: (
        space.out(jobs, 1000, "") or True
    )
    checks["library out of 200 KB to another healthy shard"] = lambda: (
        shardline.connect(c.addrs[0]).out(others[0], 2, "y" * 200_000) or True
    )

    def check(i):
        name = list(checks)[i]
        served[name] = within(20, checks[name])

    threads(len(checks), check)
    for name in checks:
        say("answered" if served[name] else "HUNG    ", name)
    say(
        "the same bags through node 2:",
        [
            c.http(2).post("rdp", pattern=[bag, INT, STRING], timeout_ms=3000)[0]
            for bag in [jobs, *others]
        ],
    )
    hung = sum(not ok for ok in served.values())
    print(f"{hung} of {len(served)} requests for healthy shards got no answer in 20 s", flush=True)
os._exit(1 if hung else 0)  # the library may still be waiting
