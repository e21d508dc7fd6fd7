"""A space at its quota refuses each out (docs/guides/sharing.md), whatever its request ID.
With CONTROL=1 the IDs do not look like a drain's."""

import os

from harness.cluster import Cluster, verdict

prefix = "write" if os.environ.get("CONTROL") else "drain"
with Cluster(nodes=1, shards=1) as c:
    c.cli("space", "set", "default", "--max-bytes", "100KiB")
    row = ["row", "x" * 500_000]
    codes = [c.http().post("out", tuple=row, id=f"{prefix}/a/back/{n}")[0] for n in range(5)]
    verdict(200 not in codes, f"{codes.count(200)} outs of 500 KB passed a quota of 100 KiB")
