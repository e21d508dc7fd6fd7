"""One node is down while the others write more than the log that they keep for it. Both of their
stores are then lost, and all three logs are sound. Right: "While a shard's logs are sound, one
undamaged store is enough to repair all its other replicas" (docs/guarantees.md). CONTROL=1 writes
less than is kept."""

import os
import shutil
import signal
import time

from harness.cluster import INT, STRING, Cluster, verdict

with Cluster("--log-size", "1MiB", shards=1) as c:
    c.http().must("out", tuple=["kept", 1])
    time.sleep(1)
    c.kill(2, signal.SIGTERM)
    for _n in range(15 if os.environ.get("CONTROL") else 300):
        c.http().must("out", tuple=["big", os.urandom(50000).hex()])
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
