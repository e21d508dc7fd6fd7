"""A worker whose jobs and results are on healthy shards needs no other shard. One node of three is
down, with one replica. `work --keep-min` runs one job in each space whose jobs and best tuples, with
ints or floats, are served. CONTROL=1 leaves `--keep-min` out."""

import os
import time

from harness.cluster import Cluster, threads, verdict

RULE = [] if os.environ.get("CONTROL") else ["--keep-min", "best:1"]
BAGS = '("job", ?int)', '("best", ?float)', '("best", ?int)'
SPACES = 48


class Unreplicated(Cluster):
    def start(self, i, *flags):
        pairs = zip((None, *flags), flags, strict=False)
        super().start(i, *(1 if before == "--replicas" else flag for before, flag in pairs))


with Unreplicated(nodes=3, shards=9) as c:
    time.sleep(6)  # the shards spread out
    c.env["SHARDLINE_ADDR"], stored = c.addrs[0], []
    for i in range(SPACES):
        c.cli("space", "create", f"s{i}")
        c.cli("out", '("job", 1)', "--space", f"s{i}")
    c.kill(2)
    time.sleep(3)

    def work(i):
        space = "--space", f"s{i}"
        if any(c.cli("count", bag, *space, "--timeout", "2s").returncode for bag in BAGS):
            return
        script = "sh", "-c", """echo '("best", -7.5)'"""
        c.spawn("work", BAGS[0], *space, *RULE, "--", *script)
        stored.append(not c.cli("rd", BAGS[1], *space, "--timeout", "15s").returncode)

    threads(SPACES, work)
    assert stored
    verdict(all(stored), f"{stored.count(False)} of {len(stored)} workers stored no result in 15 s")
