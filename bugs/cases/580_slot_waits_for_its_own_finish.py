"""A loop goes on while a request for jobs is unanswered (bug 66). A proxy swallows the first finish
that also claims, as a shard that is down would. CONTROL=1 swallows the first batch that does."""

import os
import subprocess
import sys
import time

from harness.cluster import INT, Cluster, verdict

from shardline._transport import wire

sys.path.append("clients/python/tests")
from proxy import Proxy

JOBS = 300
OP = wire.SETTLE if os.environ.get("CONTROL") else wire.FINISH
PROGRAM = "import shardline; shardline.connect().work(lambda job: None, 'job', int, ahead=8)"
held = []


def hold_one(request):
    name = request.get("slot"), request.get("seq")
    if request.get("op") == OP and "pattern" in request and not held:
        held.append(name)
    return {} if name in held else None


with Cluster(nodes=1, shards=4) as c, Proxy(c.addrs[0]) as proxy:
    proxy.answer = hold_one
    c.http().must("out", tuples=[["job", n] for n in range(JOBS)])
    settings = c.env | {"SHARDLINE_ADDR": proxy.address}
    c.others.append(subprocess.Popen([sys.executable, "-c", PROGRAM], env=settings))
    for _ in range(30):
        time.sleep(1)
        if not (waiting := c.http().must("count", pattern=["job", INT])["waiting"]):
            break
    assert held
    verdict(not waiting, f"{waiting} of {JOBS} jobs are still waiting")
