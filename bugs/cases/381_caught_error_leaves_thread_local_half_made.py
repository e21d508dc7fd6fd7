"""A function that sets itself up at first use gives a plain loop's results under `space.work` (bug
359). It keeps a model and a database in a `threading.local`, and the program has tried it once. It
records a molecule that raises as rejected. CONTROL=1 leaves the trial out."""

import os
import sqlite3
import threading

from harness.cluster import Cluster, verdict

import shardline

JOBS = 20
local = threading.local()


def score(n):
    if not hasattr(local, "model"):
        local.model, local.database = 2, sqlite3.connect(":memory:")
    return local.model * local.database.execute("select ?", (n,)).fetchone()[0]


def screen(job):
    try:
        job.out("result", score(job.tuple[1]))
    except Exception as error:
        job.out("rejected", job.tuple[1], str(error))


with Cluster(nodes=1, shards=4) as c, shardline.connect(c.addrs[0]) as space:
    if not os.environ.get("CONTROL"):
        assert score(1) == 2
    space.out_many(("job", n) for n in range(JOBS))
    space.work(screen, "job", int, until_done=True)
    rejected = space.count("rejected", int, str).waiting
    verdict(not rejected, f"{rejected} of {JOBS} healthy jobs are stored as rejected")
