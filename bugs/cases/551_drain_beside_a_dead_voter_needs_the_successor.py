"""One voter of three is dead while a second is drained, and the successor then dies. Two of the
shard's first three nodes still run. Right: "A move never needs the nodes that it moves between"
(docs/guarantees.md). With CONTROL=1 no voter is dead."""

import os
import subprocess
import time
from contextlib import suppress

from harness.cluster import Cluster, verdict

with Cluster(nodes=4, shards=1) as c:
    c.http().must("out", tuple=["kept", 1])
    time.sleep(5)  # The replicas settle.
    voters = [c.addrs.index(addr) for addr in c.status()["shards"][0]["replicas"]]
    staying, drained, dead = voters
    (successor,) = set(c.procs) - set(voters)
    if not os.environ.get("CONTROL"):
        c.kill(dead)
    time.sleep(2)
    drain = c.spawn("node", "drain", c.addrs[drained], "--addr", c.addrs[staying])
    with suppress(subprocess.TimeoutExpired):  # A drain that waits keeps the promise.
        assert drain.wait(15) == 0
    c.kill(successor)
    out = c.cli("out", '("kept", 2)', "--addr", c.addrs[staying], "--timeout", "15s")
    verdict(out.returncode == 0, f"the write ended with exit code {out.returncode}")
