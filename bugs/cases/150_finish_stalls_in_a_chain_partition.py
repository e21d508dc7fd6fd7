"""Needs root and nft. Any request is answered within 5 s of a majority being reachable. Here four
nodes are cut into a chain, in which each reaches only its neighbours. Every shard keeps a majority,
and a middle node serves an `out` to each. A finish, whose result goes from one shard to another,
must be answered too. That matters only if both ends lead a shard, so up to ten chains are tried.
CONTROL=1 cuts only the link between the chain's ends."""

import os
import subprocess
import sys
import time

from harness.cluster import INT, Cluster, threads, verdict

if not os.environ.get("IN_NS"):
    os.execvpe(
        "unshare", ["unshare", "-n", sys.executable, *sys.argv], {**os.environ, "IN_NS": "1"}
    )
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def nft(*rules):
    subprocess.run(
        ["nft", "-f", "-"],
        text=True,
        check=True,
        input="\n".join(
            [
                "flush ruleset",
                "table ip t { chain i { type filter hook input priority 0;",
                *rules,
                "}",
                "}",
                "",
            ]
        ),
    )


JOBS, c = 300, Cluster(nodes=4, shards=16)
c.addrs = [a.replace("127.0.0.1", f"127.0.1.{i + 1}") for i, a in enumerate(c.addrs)]
with c:
    end = time.time() + 60
    while time.time() < end and not all(c.metric(i, "shardline_replicas") >= 11 for i in range(4)):
        time.sleep(0.5)
    stalled = []
    for a, b, d, e in [
        (2, 4, 1, 3),
        (3, 4, 2, 1),
        (1, 2, 3, 4),
        (2, 1, 4, 3),
        (1, 3, 4, 2),
        (3, 1, 2, 4),
        (4, 3, 2, 1),
        (2, 3, 1, 4),
        (3, 2, 4, 1),
        (1, 4, 3, 2),
    ]:
        time.sleep(6)
        cuts = [(a, e)] if os.environ.get("CONTROL") else [(a, e), (a, d), (b, e)]
        nft(
            *(
                f"ip saddr 127.0.1.{x} ip daddr 127.0.1.{y} drop"
                for cut in cuts
                for x, y in (cut, cut[::-1])
            )
        )
        time.sleep(3)
        stalled.clear()

        def job(n):
            h = c.http(b - 1)
            h.must("out", tuples=[[f"job{n}", n], [f"result{n}", -1]], timeout_ms=5000)
            claim = h.must("claim", pattern=[f"job{n}", INT], lease_ms=60_000, timeout_ms=5000)[
                "claim"
            ]
            stalled.append(
                h.post("finish", claim=claim, tuple=[f"result{n}", n], timeout_ms=20_000)[0] != 200
            )

        threads(JOBS, job)
        assert len(stalled) == JOBS, "an out or a claim failed"
        if any(stalled):
            break
        nft()
    verdict(
        not any(stalled),
        f"{sum(stalled)} of {JOBS} finishes had no answer in 20 s, although both of their shards served other requests",
    )
