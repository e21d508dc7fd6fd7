"""The dashboard shows the error of a campaign whose tries are failing, also beside three larger
ones. CONTROL=1 leaves those out."""

import os

from harness.browser import dashboard_text
from harness.cluster import INT, Cluster, verdict

ERROR = "the licence has expired"
with Cluster(nodes=1, shards=4) as c:
    h = c.http()
    for name in [] if os.environ.get("CONTROL") else ["first", "second", "third"]:
        h.must("out", tuples=[[name, n] for n in range(1000)])
        h.must("finish", claim=h.must("claim", pattern=[name, INT])["claim"])
    h.must("out", tuples=[["fourth", n] for n in range(50)])
    for _ in range(20):
        h.must("fail", claim=h.must("claim", pattern=["fourth", INT])["claim"], error=ERROR)
    text = dashboard_text(c)
    assert "fourth" in text, text
    verdict(ERROR in text, f"the page shows the failing campaign's error: {ERROR in text}")
