"""Needs root (a tmpfs of 1.2 GB in its own mount namespace). `in` and `export --drain` go on in the
last 32 MiB of a disk, and free room (docs/operating.md; bug 79). Another program leaves 28 MiB of
the node's disk. An HTTP caller takes up to 5 MB of results with IDs, which HTTP cannot acknowledge.
`in` and a drain must still work; it is the drain that fails. CONTROL=1 gives those takes no IDs."""

import os
import shutil
import signal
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
RESULTS, disk = '("result", ?int, ?string)', Path(tempfile.mkdtemp(dir=os.environ.get("CASE_DIR")))
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1200m", "tmpfs", disk], check=True)


def free():
    return shutil.disk_usage(disk).free >> 20


try:
    with Cluster(nodes=1, shards=1, dirs={0: disk / "node"}) as c:
        h = c.http()
        for n in range(70):
            h.must("out", tuple=["result", n, "x" + os.urandom(50_000).hex()])
        c.kill(0, signal.SIGTERM)
        c.start(0)
        assert c.ready()
        with open(disk / "other", "wb") as other:
            for _ in range(2):  # The node gives up spare files as the disk fills.
                os.posix_fallocate(
                    other.fileno(), 0, os.fstat(other.fileno()).st_size + max(0, free() - 28 << 20)
                )
                time.sleep(3)
        h = c.http()
        taken = sum(
            h.post(
                "in",
                pattern=["result", INT, STRING],
                timeout_ms=5000,
                **({} if os.environ.get("CONTROL") else {"id": f"take-{n}"}),
            )[0]
            == 200
            for n in range(50)
        )
        time.sleep(3)
        take, drain = (
            c.cli("in", RESULTS, timeout=20),
            c.cli("export", RESULTS, "--drain", "-o", c.dir / "results.csv", timeout=20),
        )
        say(take.stderr, drain.stderr)
        left = h.must("count", pattern=["result", INT, STRING])["waiting"]
        verdict(
            take.returncode == drain.returncode == left == 0,
            f"after {taken} takes over HTTP, `in` exited with {take.returncode} and the drain with {drain.returncode}; {left} results are left, and {free()} MiB are free",
        )
finally:
    subprocess.run(["umount", "-l", disk])
    shutil.rmtree(disk, ignore_errors=True)
