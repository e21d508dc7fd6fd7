"""A take that is undone has changed nothing, so its members hold their last job back (docs/reference/guarantees.md). Here `in` takes
all of a group's members, is without a connection for 70 s, and then loses its reader. With CONTROL=1 that lasts 20 s."""

import os
import signal
import subprocess
import time

import shardline
from harness.cluster import Cluster, verdict

with Cluster(nodes=1, shards=1) as c:
    space = shardline.connect(c.addrs)
    space.group([("relax", n, "C" * 10_000) for n in range(40)], then=("choose", 1))
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL}
    take = c.spawn("in", '("relax", ?int, ?string)', "--max", 40, **pipes)
    time.sleep(1)
    take.send_signal(signal.SIGSTOP)
    c.kill(0)
    c.start(0)
    time.sleep(20 if os.environ.get("CONTROL") else 70)
    take.send_signal(signal.SIGCONT)
    take.stdout.close()
    take.wait(30)
    assert c.cli("rdp", '("relax", ?int, ?string)').stdout, "no member was put back"
    last = c.http().must("rdp", pattern=["choose", 1])["tuple"]
    verdict(last is None, f"members are waiting, and a probe for the last job gave {last}")
