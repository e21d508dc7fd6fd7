"""What no node can tell from old disks; see journal/open/93-clones.md. A rehearsal runs on block-level
clones of a stopped cluster, on its own machines and at its addresses. At the original's first start
after that, one used clone runs in place of its third disk. Right: the original keeps exactly its own
tuples (P1, P5, P103). CONTROL=1 starts the third disk."""

import os
import shutil
import time

from harness.cluster import Cluster, verdict
from harness.rehearsal import census, rehearse, write

RIGHT = {"job": 100, "rehearsed": 0}
NODES = range(3)


def power_off(c):
    for i in NODES:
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
    power_off(c)
    for i in NODES:
        shutil.copytree(c.folder(i), c.dir / f"original{i}")
    boot(c)
    rehearse(c.http())
    power_off(c)
    for i in NODES if os.environ.get("CONTROL") else (0, 1):
        attach_original(c, i)
    boot(c)
    time.sleep(2)
    power_off(c)
    attach_original(c, 2)
    boot(c)
    found = census(c.http(), RIGHT)
verdict(found == RIGHT, f"the original, alone again, holds {found}; its own clients left {RIGHT}")
