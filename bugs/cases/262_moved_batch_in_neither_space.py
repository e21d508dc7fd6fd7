"""Probes never say "none" while a match exists, and `wait` does not end while jobs are to be done
(P9, P74; what bug 28 left). The new space's shard fails in the middle of a move. It is back when
the old one fails. No job is ever taken before that, so the two spaces must show them all, or
refuse. CONTROL=1 lets the move end first."""

import os
import signal
import subprocess
import time

from harness.cluster import INT, Cluster, verdict

N = 300_000
with Cluster(nodes=5, shards=16) as c:
    assert c.cli("space", "create", "new").returncode == 0
    time.sleep(5)  # replicas settle
    pair = [c.addrs.index(a) for a in c.status()["shards"][0]["replicas"][:2]]
    others = [i for i in range(5) if i not in pair]

    def count(node, space, name, wait=400):
        status, reply = c.http(node).post("count", space, pattern=[name, INT], timeout_ms=wait)
        return reply["waiting"] if status == 200 else None

    def signal_pair(sig):
        [c.kill(i, sig) for i in pair]

    signal_pair(signal.SIGSTOP)
    time.sleep(3)
    name = next(
        n
        for n in (f"job{i}" for i in range(60))
        if count(others[0], "default", n) == 0 and count(others[0], "new", n) is None
    )  # only its new shard needs the pair
    signal_pair(signal.SIGCONT)
    assert c.ready()
    time.sleep(2)
    for first in range(0, N, 10_000):
        c.http().must("out", tuples=[[name, n] for n in range(first, first + 10_000)])
    c.env["SHARDLINE_ADDR"], h = c.addrs[others[0]], c.http(others[0])
    moves = [
        c.spawn(
            "move",
            f'("{name}", ?int)',
            "--to-space",
            "new",
            "--timeout",
            "4s",
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        for _ in range(4)
    ]  # so that a batch is always under way
    if os.environ.get("CONTROL"):
        [move.wait() for move in moves]
    while h.must("count", pattern=[name, INT])["waiting"] > N * 0.8:
        pass
    signal_pair(signal.SIGKILL)
    [move.wait() for move in moves]
    left = count(others[0], "default", name, 5000)
    for i in others:
        c.kill(i)
    for i in pair:
        c.start(i)
    time.sleep(3)
    h = c.http(pair[0])
    arrived = count(pair[0], "new", name, 8000)
    assert None not in (left, arrived), "the shards were not placed as this case needs"
    while h.must("cancel", "new", pattern=[name, INT])["removed"]:
        pass
    probe, wait = (
        h.post("rdp", "new", pattern=[name, INT], timeout_ms=2000),
        h.post("wait", "new", pattern=[name, INT], timeout_ms=2000),
    )
    for i in others:
        c.start(i)
    assert c.ready(60)
    time.sleep(2)
    late = count(pair[0], "new", name, 5000)
    verdict(
        left + arrived == N or wait[0] != 200,
        f"of {N} jobs, {left} were in the old space and {arrived} in the new. With those removed, rdp said {probe} and wait {wait}; then {late} more appeared",
    )
