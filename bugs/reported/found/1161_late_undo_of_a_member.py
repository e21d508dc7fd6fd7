"""A take that is undone has changed nothing, so its members hold their last job back (docs/reference/guarantees.md). Here `in` takes
all of a group's members, and its reader goes away after 6 s. With CONTROL=1 it does so after 1 s."""

import os
import subprocess
import time

import shardline
from harness.cluster import Cluster, verdict

with Cluster(nodes=1, shards=1) as c:
    space = shardline.connect(c.addrs)
    space.group([("relax", n, "C" * 10_000) for n in range(40)], then=("choose", 1))
    take = c.spawn("in", '("relax", ?int, ?string)', "--max", 40, stdout=subprocess.PIPE)
    time.sleep(1 if os.environ.get("CONTROL") else 6)
    take.stdout.close()
    take.wait(30)
    member, last = space.rdp("relax", int, str), space.rdp("choose", int)
    assert member is not None, "no member was put back"
    verdict(last is None, f"members are waiting, and a probe for the last job gave {last}")
