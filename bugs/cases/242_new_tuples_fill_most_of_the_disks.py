"""One node is down while the others store random tuples that take two thirds of their disks.
Both of their stores are then lost, and all three logs are sound. Right: "While a shard's logs are
sound, one undamaged store is enough to repair all its other replicas" (docs/reference/guarantees.md).
CONTROL=1 stores a twentieth as much. MIB sets the amount, and DISK_MIB the disks; see
journal/open/242-no-room-for-a-kept-snapshot.md."""

import base64
import os
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from harness.cluster import ANY, INT, Cluster, verdict

disks = {i: Path(tempfile.mkdtemp(dir=os.environ.get("CASE_DIR"))) for i in (0, 1)}
mib = int(os.environ.get("MIB", 40 if os.environ.get("CONTROL") else 810))
options = f"size={os.environ.get('DISK_MIB', 1200)}m,mode=700"
for disk in disks.values():
    subprocess.run(["mount", "-t", "tmpfs", "-o", options, "tmpfs", disk], check=True)

with Cluster("--log-size", "4MiB", shards=1, dirs=disks) as c:
    c.http().must("out", tuple=["kept", 1])
    time.sleep(1)
    c.kill(2, signal.SIGTERM)
    for kind, count in ("stored", 2 * mib), ("passing", 600):
        for _n in range(count):
            noise = base64.b64encode(os.urandom(1 << 19)).decode()
            c.http().must("out", tuple=[kind, {"bytes": noise}])
            if kind == "passing":
                h = c.http()
                h.must(
                    "cancel",
                    pattern=[kind, ANY],
                    max=1,
                    id=os.urandom(8).hex(),
                    space_id=h.space_id(),
                )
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
