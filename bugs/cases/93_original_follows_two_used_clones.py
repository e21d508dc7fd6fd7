"""What no node can tell from its own cluster; see journal/open/93-clones.md. A rehearsal runs on
block-level clones of two of a stopped cluster's three disks, on its own machines and at its addresses.
At the original's first start after that, both used clones run in place of their disks. Right: the
original keeps exactly its own tuples (P1, P5, P103). CONTROL=1 starts the original disks.

No disk shows that the first node was left out of a rehearsal. It may as well have been down while
the others confirmed real writes."""

import os
import shutil
import time

from harness.cluster import Cluster, verdict
from harness.rehearsal import census, rehearse, write

RIGHT = {"job": 100, "rehearsed": 0}
NODES, CLONED = range(3), (1, 2)


def power_off(c, nodes):
    for i in nodes:
        c.kill(i)
        shutil.rmtree(c.dir / f"mem{i}")


def boot(c):
    for i in NODES:
        c.start(i)
    c.ready(10)


def attach_original(c, i):
    """Swap the contents and keep the folder's inode, as a block-level clone does."""
    for entry in (c.folder(i) / "data").iterdir():
        shutil.rmtree(entry) if entry.is_dir() else entry.unlink()
    shutil.copytree(c.dir / f"original{i}", c.folder(i), dirs_exist_ok=True)


with Cluster(shards=8) as c:
    write(c.http(), "job", 100)
    power_off(c, NODES)
    for i in CLONED:
        shutil.copytree(c.folder(i), c.dir / f"original{i}")
        c.start(i)
    time.sleep(2)
    for i in CLONED:
        c.cli("node", "vouch", c.addrs[i])
    rehearse(c.http(1))
    power_off(c, CLONED)
    for i in CLONED if os.environ.get("CONTROL") else ():
        attach_original(c, i)
    boot(c)
    found = census(c.http(), RIGHT)
verdict(found == RIGHT, f"the cluster holds {found}; its own clients left {RIGHT}")
