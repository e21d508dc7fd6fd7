"""The disks of a running cluster are cloned, and a rehearsal runs on the clones in a closed network
with the same addresses. It empties the space twice. The original, which has a gateway, runs all
the while, and confirms 100 results afterwards. Then the power fails, and one machine comes back
with its clone. Right: the original keeps exactly its own tuples (P1, P5, P103). CONTROL=1 brings
its own disk back."""

import ctypes
import multiprocessing
import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from harness.cluster import INT, STRING, Cluster, say, verdict
from harness.rehearsal import census, write

RIGHT = {"job": 100, "result": 100, "rehearsed": 0}
ORIGINAL, CLONES = (0, 1, 2), (3, 4, 5)
CLONE_NEWNET = 0x40000000


def sh(command, cwd=None):
    subprocess.run(command, shell=True, check=True, cwd=cwd)


def start(c, nodes):
    for i in nodes:
        c.start(i, "--memory-dir", c.dir / f"mem{i}")
    return c.ready(8)


def stop(c, nodes, reboot=True):
    for i in nodes:
        c.procs[i].kill()
    for i in nodes:
        c.procs[i].wait()
        if reboot:
            shutil.rmtree(c.dir / f"mem{i}", ignore_errors=True)


def rehearse(c):
    assert ctypes.CDLL(None).unshare(CLONE_NEWNET) == 0
    sh("ip link set lo up")
    for _ in range(2):
        try:
            assert start(c, CLONES)
            h = c.http()
            write(h, "rehearsed", 200)
            while h.must("inp", pattern=[STRING, "job", INT], timeout_ms=8000)["tuple"]:
                pass
            for n in range(300):  # more traffic than the log keeps
                h.must("out", tuple=[f"bag{n % 20}", "x" * 50000])
                h.must("inp", pattern=[f"bag{n % 20}", STRING])
            assert c.cli("space", "empty", "default").returncode == 0
        finally:
            stop(c, CLONES)


if not os.environ.get("OWN_MOUNTS"):
    os.execvpe(
        "unshare", ["unshare", "-m", sys.executable, __file__], {**os.environ, "OWN_MOUNTS": "1"}
    )
with tempfile.TemporaryDirectory(dir=os.environ.get("CASE_DIR")) as top:
    try:
        sh("mkdir a b && truncate -s 8G a.img", top)
        sh("mkfs.ext4 -q a.img && mount -o loop a.img a", top)
        with Cluster(
            "--log-size",
            "1MiB",
            shards=4,
            dirs={i: Path(top, "ab"[i // 3], f"node{i % 3}") for i in ORIGINAL + CLONES},
        ) as c:
            write(c.http(), "job", 100)
            place = "--listen", "127.0.0.1:8209", "--memory-dir", c.dir / "mem9"
            c.start(9, "--gateway-only", "--join", ",".join(c.addrs), *place)
            time.sleep(2)
            sh("fsfreeze -f a; cp --sparse=always a.img b.img; fsfreeze -u a", top)
            sh("mount -o loop b.img b", top)
            rehearsal = multiprocessing.get_context("fork").Process(target=rehearse, args=(c,))
            rehearsal.start()
            rehearsal.join()
            assert rehearsal.exitcode == 0
            write(c.http(), "result", 100)
            time.sleep(2)
            assert census(c.http(), RIGHT) == RIGHT
            stop(c, ORIGINAL)
            mixed = ORIGINAL if os.environ.get("CONTROL") else (0, 1, 5)
            say("ready after the power cut:", start(c, mixed), census(c.http(), RIGHT))
            stop(c, mixed, reboot=False)
            start(c, ORIGINAL)
            found = census(c.http(), RIGHT)
    finally:
        subprocess.run("umount -q a b", shell=True, cwd=top)
verdict(found == RIGHT, f"the original, alone again, holds {found}; its own clients left {RIGHT}")
