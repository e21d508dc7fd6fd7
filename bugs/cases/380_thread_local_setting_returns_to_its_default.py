"""A child keeps the settings in a `threading.local` (docs/python.md; bugs 308 and 359). A function
sets up a database and a default temperature at first use, and the program then changes that
temperature. Every job must run at the new one, or fail. CONTROL=1 has no database in the local."""

import os
import sqlite3
import threading
from collections import Counter

from harness.cluster import Cluster, verdict

import shardline

JOBS = 20
local = threading.local()


def engine():
    if not hasattr(local, "temperature"):
        local.temperature = 300
        local.database = None if os.environ.get("CONTROL") else sqlite3.connect(":memory:")
    return local


def simulate(job):
    if database := engine().database:
        database.execute("select 1")
    job.out("result", job.tuple[1], engine().temperature)


with Cluster(nodes=1, shards=4) as c, shardline.connect(c.addrs[0]) as space:
    engine().temperature = 310
    space.out_many(("job", n) for n in range(JOBS))
    try:
        space.work(simulate, "job", int, until_done=True)
    except shardline.WorkerFailing as error:
        print(error)
    ran_at = Counter(result[2] for result in space.scan("result", int, int))
    verdict(set(ran_at) <= {310}, f"the program set 310; the jobs by temperature: {dict(ran_at)}")
