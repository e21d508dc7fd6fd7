"""A delay counts from its write (docs/priorities.md; bug 40). Another program fills a lone node's
disk, and a job is released with a delay of 6 s. After 8 s there is room again, so the job is
overdue, and must appear at once. CONTROL=1 releases it before the disk is filled."""

import os
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

from harness.cluster import INT, Cluster, verdict

DELAY = 6
disk = Path(tempfile.mkdtemp(dir=os.environ.get("CASE_DIR")))
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m", "disk", disk], check=True)


def fill():
    with open(disk / "other", "wb") as other:
        os.posix_fallocate(other.fileno(), 0, shutil.disk_usage(disk).free - (8 << 20))
    time.sleep(3)


def release():
    assert c.cli("release", claim, "--delay", f"{DELAY}s").returncode == 0


with Cluster(nodes=1, shards=1, dirs={0: disk / "node"}) as c:
    c.http().must("out", tuple=["job", 1])
    claim = c.cli("claim", '("job", ?int)').stdout.split()[0]
    for step in (release, fill) if os.environ.get("CONTROL") else (fill, release):
        step()
    time.sleep(DELAY + 2)
    (disk / "other").unlink()
    freed = time.time()
    c.http().must("rd", pattern=["job", INT], timeout_ms=30_000)
    late = time.time() - freed
    verdict(late < DELAY - 1, f"the overdue job appeared {late:.1f} s after there was room")
