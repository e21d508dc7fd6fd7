"""A `cancel` that was given up should not remove jobs that were written after its repeat had ended. It waits at a frozen node,
whose connection stays open, as behind a balancer. With CONTROL=1 the first one is never sent."""

from common import *

with Cluster(shards=4) as c:
    pattern = ["job", INT]
    h = c.http()
    h.must("out", tuple=["job", 0])
    c.kill(2, signal.SIGSTOP)
    time.sleep(1)
    late = http.client.HTTPConnection(c.addrs[2], timeout=60)
    if not CONTROL:
        late.request("POST", "/v1/spaces/default/cancel", json.dumps({"pattern": pattern}))
    h.must("cancel", pattern=pattern)
    h.must("out", tuples=[["job", n] for n in range(100)])
    c.kill(2, signal.SIGCONT)
    if not CONTROL:
        late.getresponse()
    left = h.must("count", pattern=pattern)["waiting"]
    verdict(left == 100, f"{left} of 100 later jobs are left")
