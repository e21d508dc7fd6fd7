"""A proxy holds an HTTP take and a write without `space_id`. Their caller repeats them until they are answered, empties the
space, and writes the next campaign's tuples. The proxy then sends its tries on, and they must change nothing. The node cannot
tell them from a campaign that is run again with the same IDs. With CONTROL=1 the requests have `space_id`."""

import http.client
import json
import os

from harness.cluster import INT, Cluster, verdict

with Cluster(shards=4) as c:
    c.env["SHARDLINE_ADDR"] = c.addrs[1]
    assert c.cli("space", "create", "lab").returncode == 0
    h = c.http(1)
    h.must("out", "lab", tuples=[["result", 0]])
    named = {"space_id": h.space_id("lab")} if os.environ.get("CONTROL") else {}
    held = {
        "inp": {"pattern": ["result", INT], "id": "take-1", **named},
        "out": {"tuples": [["job", 0]], "id": "write-1", **named},
    }
    for op, body in held.items():
        h.must(op, "lab", **body)
    assert c.cli("space", "empty", "lab", "--yes").returncode == 0
    h.must("out", "lab", tuples=[["result", n] for n in range(10)])
    statuses = []
    for op, body in held.items():
        proxy = http.client.HTTPConnection(c.addrs[0], timeout=60)
        proxy.request("POST", f"/v1/spaces/lab/{op}", json.dumps(body))
        statuses.append(proxy.getresponse().status)
    results, jobs = (h.must("count", "lab", pattern=[n, INT])["waiting"] for n in ("result", "job"))
verdict(
    (results, jobs) == (10, 0),
    f"the late tries got {statuses}, and left {results} of 10 new results and {jobs} old jobs",
)
