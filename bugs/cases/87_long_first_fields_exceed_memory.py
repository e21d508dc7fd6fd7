"""A node with --memory 256MiB stores up to 500 tuples whose first field is 1,000,000 bytes, which
is within docs/limits.md. Right: it stays near its memory, as it does for the same bytes in a later
field (CONTROL=1), or it refuses such tuples as too large."""

import os
import random
import time

from harness.cluster import Cluster, verdict

import shardline

with Cluster("--memory", "256MiB", nodes=1, shards=2) as c:
    space, began, stored, slowest = shardline.connect(c.addrs), time.time(), 0, 0
    while stored < 500 and time.time() - began < 180 and c.rss("VmHWM")[0] < 700:
        text, t = random.Random(stored).randbytes(500_000).hex(), time.time()
        try:
            space.out(*(("doc", text) if os.environ.get("CONTROL") else (text, "doc")))
        except shardline.TooLarge:
            break
        stored, slowest = stored + 1, max(slowest, time.time() - t)
    peak, took = c.rss("VmHWM")[0], time.time() - began
    manifest = (
        max(p.stat().st_size for p in (c.folder(0) / "data" / "store").glob("MANIFEST-*")) >> 20
    )
    verdict(
        peak < 320,
        f"{stored} tuples in {took:.0f} s, the slowest in {slowest:.1f} s; manifest {manifest} MiB; peak RSS {peak} MiB with --memory 256MiB",
    )
