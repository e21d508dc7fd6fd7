"""`--add` keeps one tuple for each sum, whether its results are ints or floats (docs/reference/cli.md).
Here the bag of ints is made wide after the first float. CONTROL=1 leaves it alone."""

import os

from harness.cluster import ANY, Cluster, verdict

with Cluster(nodes=1, shards=4) as c:

    def add(number):
        c.http().must("out", tuple=["job", 1])
        claim = c.cli("claim", '("job", ?int)').stdout.split()[0]
        c.cli("finish", claim, f'("total", {number})', "--add", "total:1")

    add(1)
    add(0.5)
    if not os.environ.get("CONTROL"):
        c.cli("bag", "set", '("total", ?int)', "--wide")
    add(2)
    sums = c.http().must("scan", pattern=["total", ANY])["tuples"]
    verdict(len(sums) == 1, f"the sums are {sums}")
