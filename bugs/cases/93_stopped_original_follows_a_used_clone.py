"""What no node can tell from one old disk; see journal/open/93-clones.md. A rehearsal runs on block-level
clones of two of a stopped cluster's three disks, on its own machines and at its addresses. At the
original's first start after that, one used clone runs in place of its third disk. Right: the original
keeps exactly its own tuples (P1, P5, P103). CONTROL=1 starts the third disk.

No disk shows that the first node was left out of a rehearsal. It may as well have been down while
the others confirmed real writes, after which the second disk alone was put back from a snapshot.
The second disk must at least have kept a copy, from which an operator gets the original's tuples back."""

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


def recover_older_copy(c):
    power_off(c, NODES)
    for path in c.folder(0), c.folder(1) / "data", c.folder(2):
        shutil.rmtree(path)
    for entry in min(c.folder(1).glob("older-disk-*")).iterdir():
        entry.rename(c.folder(1) / entry.name)
    c.start(1)
    time.sleep(2)
    c.cli("recover", "--accept-loss", "--addr", c.addrs[1])
    for i in 0, 2:
        c.start(i, "--listen", c.addrs[i], "--join", c.addrs[1], "--memory-dir", c.dir / f"mem{i}")
    c.ready(30)
    return census(c.http(1), RIGHT)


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
    for i in CLONED if os.environ.get("CONTROL") else (1,):
        attach_original(c, i)
    boot(c)
    time.sleep(2)
    power_off(c, NODES)
    attach_original(c, 2)
    boot(c)
    found = census(c.http(), RIGHT)
    if found != RIGHT and (kept := recover_older_copy(c)) != RIGHT:
        raise RuntimeError(f"the copy that the second disk kept holds {kept}")
verdict(found == RIGHT, f"the original, alone again, holds {found}; its own clients left {RIGHT}")
