"""A blocked take is woken whenever a match exists and its shard has a reachable majority. Here one
of three nodes is dead, and a second one's machine reboots with its disk intact. Two of three
replicas then run, and both hold the tuple. With CONTROL=1 the second node only restarts."""

import os
import shutil
import signal

from harness.cluster import Cluster, verdict

with Cluster() as c:
    c.kill(2)
    c.http(0).must("out", tuple=["job", 1], id="first")
    c.kill(1, signal.SIGTERM)
    if not os.environ.get("CONTROL"):
        shutil.rmtree(c.dir / "mem1")  # what a reboot does to --memory-dir
    c.start(1)
    taken = c.cli("in", '("job", ?int)', "--timeout", "90s")  # past --rebuild-after
    verdict(
        taken.returncode == 0,
        f"with two of three nodes up, the take ended with exit code {taken.returncode} after {taken.took:.1f} s",
    )
