"""Needs root and nft (own network namespace). A client on the minority side of a partition must
find the majority within 5 s. Here one of five nodes loses packets until it counts as slow, and is
then cut off together with a second node, as when a rack's uplink degrades and then fails. Takes
that know all five addresses must still get their tuples. With CONTROL=1 no packet is lost first."""

import os
import subprocess
import sys
import threading
import time

from harness.cluster import INT, Cluster, say, threads, verdict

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


def between(a, b, action):
    a, b = ("{" + ",".join(f"127.0.1.{i + 1}" for i in nodes) + "}" for nodes in (a, b))
    return [f"ip saddr {a} ip daddr {b} {action}", f"ip saddr {b} ip daddr {a} {action}"]


def until(done, most):
    end = time.time() + most
    while not done() and time.time() < end:
        time.sleep(0.1)
    return done()


takes, c = 30, Cluster(nodes=5)
c.addrs = [a.replace("127.0.0.1", f"127.0.1.{i + 1}") for i, a in enumerate(c.addrs)]
c.env["SHARDLINE_ADDR"] = ",".join(c.addrs)
with c:

    def traffic():  # an idle cluster judges nobody slow
        h = c.http(0)
        while True:
            for n in range(64):
                h.post("rdp", pattern=[f"idle{n}", INT], timeout_ms=100)
                h.post("out", tuple=[f"load{n}", 1], timeout_ms=100)
                time.sleep(0.005)

    threading.Thread(target=traffic, daemon=True).start()
    time.sleep(3)
    for times in [] if os.environ.get("CONTROL") else [1, 2]:  # the second spell lasts 20 s
        until(lambda: c.log(4).count("no longer slow") == times - 1, 40)
        nft(*between([4], range(4), "numgen random mod 100 < 10 drop"))
        assert until(lambda: c.log(4).count("this node is slow") == times, 40), (
            "the node was never found slow"
        )
        nft()
    time.sleep(1)
    nft(*between([3, 4], range(3), "drop"))
    time.sleep(2)
    name = next(
        n
        for n in (f"job{i}" for i in range(99))
        if c.http(0).post("count", pattern=[n, INT], timeout_ms=300)[0] == 200
    )
    c.http(0).must("out", tuples=[[name, n] for n in range(takes)])
    runs = {}
    threads(takes, lambda i: runs.update({i: c.cli("in", f'("{name}", {i})', "--timeout", "60s")}))
    waits = sorted(r.took for r in runs.values())
    say(
        "waits:", *(f"{w:.1f}" for w in waits), "exit codes:", {r.returncode for r in runs.values()}
    )
    verdict(
        waits[-1] < 10,
        f"{sum(w >= 10 for w in waits)} of {takes} takes waited 10 s or more for a tuple on the majority's side; the longest {waits[-1]:.1f} s",
    )
