"""A quota keeps one space from filling everybody's disks (docs/guides/sharing.md). Jobs pass through a space with a quota of 5 MiB,
and each claim has an ID, whose record keeps the job for good. Named updates do the same. The space may be refused, but must not keep 150 MB.
With CONTROL=1 the claims have no ID."""

import os

from harness.cluster import Cluster, verdict

with Cluster(nodes=1, shards=1) as c:
    c.cli("space", "set", "default", "--max-bytes", "5MiB")
    h, kept = c.http(), 0
    for n in range(300):
        if h.post("out", tuple=["job", "x" * 500_000])[0] != 200:
            break
        name = {} if os.environ.get("CONTROL") else {"id": f"claim-{n}"}
        h.must("finish", claim=h.must("claim", pattern=["job", {"any": "string"}], **name)["claim"])
        kept += len(name)
    verdict(
        kept < 300,
        f"the records of named claims keep {kept / 2:.0f} MB in a space with a quota of 5 MiB",
    )
