"""A remainder that journal/branches.md admits. The disks of a stopped cluster are cloned block by
block, and a rehearsal runs on the clones at the same addresses. Later one node of the original is
started once from its clone. Right: the original keeps exactly its own tuples (P1, P5, P103).
CONTROL=1 copies the files in place of the blocks. The disk is an image, mounted in this case's own
mount namespace."""

import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from harness.cluster import Cluster, verdict
from harness.rehearsal import census, rehearse, write

RIGHT = {"job": 100, "result": 100, "rehearsed": 0}
ORIGINAL, COPY = (0, 1, 2), (3, 4, 5)


if not os.environ.get("OWN_MOUNTS"):
    os.execvpe(
        "unshare", ["unshare", "-m", sys.executable, __file__], {**os.environ, "OWN_MOUNTS": "1"}
    )


def sh(command, cwd):
    subprocess.run(command, shell=True, check=True, cwd=cwd)


def one_round(top):
    sh("mkdir a b && truncate -s 4G a.img && mkfs.ext4 -q a.img && mount -o loop a.img a", top)
    with Cluster(
        shards=8, dirs={i: top / "ab"[i // 3] / f"node{i % 3}" for i in ORIGINAL + COPY}
    ) as c:

        def start(nodes):
            for i in nodes:
                c.start(i)
            return c.ready(6)

        def stop(nodes):
            for i in nodes:
                c.kill(i)

        write(c.http(), "job", 100)
        stop(ORIGINAL)
        sh(
            "cp -a a/node* b"
            if os.environ.get("CONTROL")
            else "umount a && cp --sparse=always a.img b.img && mount -o loop a.img a && mount -o loop b.img b",
            top,
        )
        for _ in range(3):
            start(COPY)
            rehearse(c.http())
            stop(COPY)
        start(ORIGINAL)
        write(c.http(), "result", 100)
        assert census(c.http(), RIGHT) == RIGHT
        c.kill(2)
        time.sleep(1.5)
        c.start(5)
        time.sleep(3)
        stop((0, 1))
        start((0, 1))
        time.sleep(2)
        stop((0, 1, 5))
        start(ORIGINAL)
        return census(c.http(), RIGHT)


found, end = RIGHT, time.time() + 30
while found == RIGHT and time.time() < end:
    with tempfile.TemporaryDirectory(dir=os.environ.get("CASE_DIR")) as top:
        try:
            found = one_round(Path(top))
        finally:
            subprocess.run("umount -q a b", shell=True, cwd=top)
verdict(found == RIGHT, f"the original, alone again, holds {found}; its own clients left {RIGHT}")
