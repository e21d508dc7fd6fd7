"""The dashboard's figure of cancelled jobs leaves out those that were moved to another space.
CONTROL=1 moves none."""

import os
import re

from harness.browser import dashboard_text
from harness.cluster import INT, Cluster, verdict

with Cluster(nodes=1, shards=4) as c:
    h = c.http()
    h.must("out", tuples=[["job", n] for n in range(1000)])
    h.must("finish", claim=h.must("claim", pattern=["job", INT])["claim"])
    assert c.cli("cancel", '("job", ?int>=800)').stdout.strip() == "200"
    if not os.environ.get("CONTROL"):
        assert c.cli("space", "create", "other").returncode == 0
        assert c.cli("move", '("job", ?int>=700)', "--to-space", "other").stdout.strip() == "100"
    shown = re.search(r"cancelled (\d+)", dashboard_text(c))[1]
    verdict(shown == "200", f"200 jobs were cancelled, and the page shows {shown}")
