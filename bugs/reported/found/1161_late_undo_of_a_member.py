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
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL}
    take = c.spawn("in", '("relax", ?int, ?string)', "--max", 40, **pipes)
    time.sleep(1 if os.environ.get("CONTROL") else 6)
    take.stdout.close()
    take.wait(30)
    assert c.cli("rdp", '("relax", ?int, ?string)').stdout, "no member was put back"
    last = c.http().must("rdp", pattern=["choose", 1])["tuple"]
    verdict(last is None, f"members are waiting, and a probe for the last job gave {last}")
