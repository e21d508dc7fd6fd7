"""Needs root (three tmpfs in its own mount namespace). Promise (docs/operating.md, "A full disk"):
below its reserve a node refuses growth, and takes and `space empty` go on. The disks are filled
until `disk_full`. A program then goes on saving its 200 KB state with `set`, with a request ID each
time. Right: the sets are refused or take no room, and takes and `space empty` still work. CONTROL=1
sends the same sets without IDs."""

import base64
import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from harness.cluster import INT, STRING, Cluster, say, verdict

if not os.environ.get("IN_NS"):
    os.execvpe(
        "unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "IN_NS": "1"}
    )
base = Path(tempfile.mkdtemp(dir=os.environ.get("CASE_DIR")))
for i in range(3):
    (base / str(i)).mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m", "t", base / str(i)], check=True)


def free():
    return [shutil.disk_usage(base / str(i)).free >> 20 for i in range(3)]


def text(n):
    return base64.b64encode(os.urandom(n * 3 // 4)).decode()


try:
    with Cluster(shards=4, dirs={i: base / str(i) / "d" for i in range(3)}) as c:
        h, refused = c.http(0, 20), 0
        h.must("out", tuple=["state", text(200_000)])
        while refused < 5:
            if h.post("out", tuples=[["blob", k, text(5000)] for k in range(200)])[0] == 200:
                refused = 0
                time.sleep(0.03)
            else:
                refused += 1
                time.sleep(1)
        before, accepted, failed, end = free(), 0, 0, time.time() + 50
        while accepted < 1500 and failed < 2 and time.time() < end:
            name = {} if os.environ.get("CONTROL") else {"id": f"save-{accepted + failed}"}
            status, reply = h.post(
                "update",
                pattern=["state", STRING],
                kind="set",
                tuple=["state", text(200_000)],
                timeout_ms=8000,
                **name,
            )
            if status == 200:
                accepted += 1
                time.sleep(0.01)
            else:
                failed += 1
                say(status, reply)
        time.sleep(3)
        after = free()
        take = h.post("inp", pattern=["blob", INT, STRING], timeout_ms=8000)[0]
        empty = c.cli("space", "empty", "default", "--timeout", "10s")
        verdict(
            min(after) >= min(before) // 2 and take == 200 and empty.returncode == 0,
            f"{accepted} sets accepted after disk_full; free MiB went from {before} to {after}; inp got {take}; space empty exited {empty.returncode}; nodes alive {c.alive()}",
        )
finally:
    for i in range(3):
        subprocess.run(["umount", "-l", base / str(i)])
    shutil.rmtree(base, ignore_errors=True)
