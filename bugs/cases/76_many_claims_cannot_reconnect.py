"""A client reconnects and keeps its claims, however many it may hold. One Python client holds
700,000 claims, below a shard's limit of a million, and its node is restarted. Its next call must be
answered. CONTROL=1 holds 100,000."""

import os
import signal

from harness.cluster import Cluster

import shardline

CLAIMS = 100_000 if os.environ.get("CONTROL") else 700_000

with Cluster("--memory", "2GiB", nodes=1, shards=1) as c:
    c.load((f"{n}\n" for n in range(CLAIMS)), "--as", "job")
    space, held = shardline.connect(c.addrs[0]), []
    while len(held) < CLAIMS:
        held += space.claim_many("job", int, limit=1024, lease=600)
    c.kill(0, signal.SIGTERM)
    c.start(0)
    assert c.ready()
    try:
        space.out("alive", 1, timeout=40)
        held[0].finish(timeout=40)
        error = None
    except shardline.ShardlineError as e:
        error = repr(e)
    print(
        f"with {CLAIMS} claims, the first calls after a restart gave {error or 'no error'}",
        flush=True,
    )
os._exit(bool(error))  # the library would try to hand every claim back
