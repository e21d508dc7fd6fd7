""" "With --replicas 1 the node stops instead of repairing, and changes nothing" (docs/cluster.md). A
lone node's machine reboots, and one bit of its last confirmed write, a tuple of 20 KB, has gone
bad. The node must refuse to start, or have the tuple. CONTROL=1 makes that tuple 1 KB."""

import os
import shutil

from harness.cluster import STRING, Cluster, verdict

with Cluster(nodes=1, shards=1) as c:
    for n in range(4):
        c.http().must("out", tuple=["bag", f"job-{n}-"])
    c.http().must(
        "out", tuple=["bag", "job-4-" + "C" * (1000 if os.environ.get("CONTROL") else 20_000)]
    )
    c.kill(0)
    shutil.rmtree(c.dir / "mem0")  # A reboot clears the mirror.
    [log] = [f for f in (c.folder(0) / "data/log").glob("*.log") if b"job-4-" in f.read_bytes()]
    data = bytearray(log.read_bytes())
    data[data.index(b"job-4-")] ^= 1
    log.write_bytes(data)
    c.start(0)
    while c.alive()[0] and not c.ready(0.5):
        pass
    if not c.alive()[0]:
        verdict(log.read_bytes() == data, "the node refused to start")
    left = c.http().must("count", pattern=["bag", STRING])["waiting"]
    verdict(left == 5, f"the node serves {left} of 5 confirmed tuples")
