"""A node that holds no tuple stays within `--memory`. 6,000 tuples with different first fields of
100 KB are each written and taken at once. The node of 256 MiB must not pass its memory by 15%.
CONTROL=1 puts the long text in the second field."""

import os
import time

from harness.cluster import Cluster, threads, verdict

import shardline

TUPLES, end = 6000, time.time() + 150

with Cluster("--memory", "256MiB", nodes=1) as c:
    space, done = shardline.connect(c.addrs[0]), []

    def work(i):
        for n in range(i, TUPLES, 4):
            if time.time() > end or max(c.rss()) > 700:
                return
            text = f"{n:05}" * 20_000
            fields = (str(n), text) if os.environ.get("CONTROL") else (text, str(n))
            space.out(*fields)
            space.take(fields[0], str)
            done.append(n)

    began = time.time()
    threads(4, work)
    took = time.time() - began
    time.sleep(10)
    peak = max(c.rss("VmHWM"))
    verdict(
        peak <= 256 * 1.15,
        f"peak RSS {peak} MiB on 256 after {len(done)} tuples in {took:.0f} s, and {c.rss()[0]} MiB with none left",
    )
