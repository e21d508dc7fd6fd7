"""A lone node with a damaged log stops, and changes nothing (docs/cluster.md). Release 0.2 confirms
five writes, and its machine reboots into this release. One bit of the last write has gone bad. The
node must refuse to start, or have the tuple. CONTROL=1 runs this release before the reboot too."""

import os
import shutil

from harness.cluster import INT, STRING, Cluster, verdict
from harness.release import released_program

bins = None if os.environ.get("CONTROL") else {0: released_program()}
with Cluster(nodes=1, shards=1, bins=bins) as c:
    for n in range(5):
        c.http().must("out", tuple=["result", n, f"molecule-{n}"])
    c.kill(0)
    shutil.rmtree(c.dir / "mem0")  # a reboot clears the mirror
    [log] = [f for f in (c.folder(0) / "data/log").glob("*.log") if b"molecule-4" in f.read_bytes()]
    data = bytearray(log.read_bytes())
    data[data.index(b"molecule-4")] ^= 1
    log.write_bytes(data)
    c.bins = {}
    c.start(0)
    while c.alive()[0] and not c.ready(0.5):
        pass
    if not c.alive()[0]:
        verdict(log.read_bytes() == data, "the node refused to start")
    left = c.http().must("count", pattern=["result", INT, STRING])["waiting"]
    verdict(left == 5, f"the node serves {left} of 5 confirmed tuples")
