"""An HTTP take or write without `space_id` waits at a frozen node. Its caller repeats it elsewhere until it
is answered, empties the space, and writes the next campaign's tuples. When the node thaws, the late try
must change nothing. With CONTROL=1 the requests have `space_id`."""

import http.client
import json
import os
import signal

from harness.cluster import INT, Cluster, verdict

with Cluster(shards=4) as c:
    c.env["SHARDLINE_ADDR"] = c.addrs[1]
    assert c.cli("space", "create", "lab").returncode == 0
    h = c.http(1)
    h.must("out", "lab", tuples=[["result", 0]])
    assert c.http(0).must("count", "lab", pattern=["result", INT])["waiting"] == 1
    named = {"space_id": h.space_id("lab")} if os.environ.get("CONTROL") else {}
    requests = {
        "inp": {"pattern": ["result", INT], "id": "take-1", **named},
        "out": {"tuples": [["job", 0]], "id": "write-1", **named},
    }
    c.kill(0, signal.SIGSTOP)
    late = [http.client.HTTPConnection(c.addrs[0], timeout=60) for _ in requests]
    for connection, (op, body) in zip(late, requests.items(), strict=True):
        connection.request("POST", f"/v1/spaces/lab/{op}", json.dumps(body))
        h.must(op, "lab", **body)
    assert c.cli("space", "empty", "lab", "--yes").returncode == 0
    h.must("out", "lab", tuples=[["result", n] for n in range(10)])
    c.kill(0, signal.SIGCONT)
    statuses = [connection.getresponse().status for connection in late]
    results, jobs = (h.must("count", "lab", pattern=[n, INT])["waiting"] for n in ("result", "job"))
verdict(
    (results, jobs) == (10, 0),
    f"the late tries got {statuses}, and left {results} of 10 new results and {jobs} old jobs",
)
