"""The reply with a scan's last page is lost. Its caller asks again 15 s later, after 40 other scans of that
bag and a move, and should get the page. With CONTROL=1 there are no other scans."""

import os
import time

from harness.cluster import INT, Cluster, verdict

ASK = {"pattern": ["row", INT, INT], "max": 6}
with Cluster(nodes=1, shards=2) as c:
    h = c.http()
    h.must("out", tuples=[["row", n, 0] for n in range(10)])
    cursors = []
    for _ in range(1 if os.environ.get("CONTROL") else 41):
        cursors.append(h.must("scan", **ASK)["cursor"])
        assert len(h.must("scan", **ASK, cursor=cursors[-1])["tuples"]) == 4
    time.sleep(15)
    assert c.cli("move", '("row", 9, ?int)', "--priority", 1).returncode == 0
    status, page = h.post("scan", **ASK, cursor=cursors[0])
verdict(status == 200 and len(page["tuples"]) == 4, f"the repeat got status {status}: {page}")
