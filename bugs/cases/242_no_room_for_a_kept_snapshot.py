"""One node is down while the others write more than the log that they keep for it. Their disks are too
small to keep a snapshot for it either. Both of their stores are then lost, and all three
logs are sound. Right: "While a shard's logs are sound, one undamaged store is enough to repair all
its other replicas" (docs/guarantees.md). CONTROL=1 has larger disks. LATE=1 stores
the tuples after the node has gone; see journal/open/242-no-room-for-a-kept-snapshot.md."""

import os
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from harness.cluster import INT, STRING, Cluster, verdict

disks = {i: Path(tempfile.mkdtemp(dir=os.environ.get("CASE_DIR"))) for i in (0, 1)}
size = "size=2g" if os.environ.get("CONTROL") else "size=300m"
for disk in disks.values():
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"{size},mode=700", "tmpfs", disk], check=True)

with Cluster("--log-size", "4MiB", shards=1, dirs=disks) as c:
    c.http().must("out", tuple=["kept", 1])
    if os.environ.get("LATE"):
        c.kill(2, signal.SIGTERM)
    for _n in range(200):
        c.http().must("out", tuple=["stored", os.urandom(250000).hex()])
    time.sleep(1)
    c.kill(2, signal.SIGTERM)
    for _n in range(600):
        c.http().must("out", tuple=["big", os.urandom(250000).hex()])
        c.http().must("inp", pattern=["big", STRING])
    time.sleep(2)
    for i in 0, 1:
        c.kill(i)
    for i in 0, 1:
        shutil.rmtree(c.folder(i) / "data/store")
    for i in range(3):
        c.start(i)
    c.ready(25)
    status, reply = c.http().post("rdp", pattern=["kept", INT], timeout_ms=2000)
    verdict(reply.get("tuple") == ["kept", 1], f"after 25 s, a read gives {status} {reply}")
