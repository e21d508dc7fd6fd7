"""Thirty campaigns, each in a space of its own, write 65,000 jobs that begin with an ID at priority
5, and take them all out again. The cluster has the default shape and is then empty. One client
makes about 150 small updates a second for 45 s. Right: that load causes no election, and no update
waits a quarter of a second, as when the jobs had no priority (CONTROL=1)."""

import os
import time

from harness.cluster import INT, STRING, Cluster, say, threads, verdict

PRIORITY, SPACES, JOBS, BATCH = 0 if os.environ.get("CONTROL") else 5, 30, 65_000, 5_000
with Cluster() as c:

    def campaigns(part):
        h = c.http(part)
        for space in (f"c{n}" for n in range(part, SPACES, 3)):
            assert h.call("PUT", f"/v1/spaces/{space}", {})[0] in (200, 201)
            for first in range(0, JOBS, BATCH):
                h.must(
                    "out",
                    space,
                    tuples=[[n, "CCO"] for n in range(first, first + BATCH)],
                    priority=PRIORITY,
                )
                while h.must("inp", space, pattern=[INT, STRING], max=BATCH)["tuples"]:
                    pass

    threads(3, campaigns)
    say("the campaigns are over")
    time.sleep(20)  # the last checkpoint with tuples ends, and leaders settle
    h, waits, before, began = c.http(0), [], c.elections(), time.time()
    while time.time() - began < 45:
        name, t = f"counter{len(waits) % 400}", time.time()
        h.must("update", kind="add", pattern=[name, INT], field=1, delta=1, initial=[name, 0])
        waits.append(time.time() - t)
        time.sleep(0.005)
    elections, slow = (
        c.elections() - before,
        sum(line.startswith("Slow:") for line in c.status().get("advice", [])),
    )
    verdict(
        elections == 0 and max(waits) < 0.25,
        f"on an empty cluster, {len(waits)} updates in 45 s: {elections:.0f} elections, {sum(w >= 0.25 for w in waits)} waits over 0.25 s, the longest {max(waits):.2f} s; {slow} nodes count as slow",
    )
