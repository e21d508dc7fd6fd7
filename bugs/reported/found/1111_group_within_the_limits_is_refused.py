"""A request may have 262,144 tuples and 4 MiB (docs/reference/limits.md). A group's 262,000 small members alternate between two bags.
With CONTROL=1 they are of one bag."""

import os

import shardline
from harness.cluster import Cluster, verdict

with Cluster(nodes=1, shards=1) as c:
    names = "aa" if os.environ.get("CONTROL") else "ab"
    members, refusal = [(names[n % 2] * 5, n, "C") for n in range(262_000)], None
    try:
        shardline.connect(c.addrs).group(members, then=("choose", 1))
    except shardline.Refused as error:
        refusal = error
    verdict(refusal is None, f"the group got {refusal!r}")
