"""Another program nearly fills the disk of one node of three, so its replicas have nowhere to go.
Right: the two nodes with room go on storing tuples, as they would if the third were dead.
CONTROL=1 kills the full node; see journal/storage/a-full-server.md."""

import os
import subprocess
import tempfile
import time
from pathlib import Path

from harness.cluster import Cluster, verdict

disk = Path(tempfile.mkdtemp(dir=os.environ.get("CASE_DIR")))
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=600m,mode=700", "tmpfs", disk], check=True)

with Cluster(shards=8, dirs={2: disk / "node"}) as c:
    c.http().must("out", tuple=["before", 1])
    usage = os.statvfs(disk)
    subprocess.run(
        ["fallocate", "-l", str(usage.f_bavail * usage.f_frsize - (100 << 20)), disk / "filler"],
        check=True,
    )
    if os.environ.get("CONTROL"):
        c.kill(2)
    time.sleep(8)
    refused = sum(c.http().post("out", tuple=[f"bag{n}", n])[0] != 200 for n in range(100))
    verdict(refused == 0, f"beside one full disk of three, {refused} of 100 outs are refused")
