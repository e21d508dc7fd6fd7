"""100,000 jobs are claimed, and 1,000 submitters each `wait` for their own hundred, ("job",
?int>=500<600). No load causes an election, and others do not wait a second. (EXACT=1, in which each
waits for one job by its number, is the control.)"""

import json
import os
import resource
import socket
import time

from harness.bystander import Watch
from harness.cluster import INT, Cluster, verdict

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
JOBS, WAITS = int(os.environ.get("JOBS", 100000)), int(os.environ.get("WAITS", 1000))
with Cluster() as c:
    c.load((f"{i}\n" for i in range(JOBS)), "--as", "job")
    h, held, waits, each = c.http(0), 0, [], JOBS // WAITS
    while held < JOBS:
        held += len(h.must("claim", pattern=["job", INT], max=1024, lease_ms=3600000)["claims"])

    def unplanned():
        return sum(c.metric(i, "shardline_unplanned_elections_total") for i in range(3))

    time.sleep(2)
    before = unplanned()
    with Watch(c, "beside the waits") as w:
        for i in range(WAITS):
            own = (
                i * each
                if os.environ.get("EXACT")
                else {"any": "int", "ge": i * each, "lt": (i + 1) * each}
            )
            host, port = c.addrs[i % 3].split(":")
            body = json.dumps({"pattern": ["job", own]}).encode()
            waits.append(socket.create_connection((host, int(port))))
            waits[-1].sendall(
                f"POST /v1/spaces/default/wait HTTP/1.1\r\nHost: {host}:{port}\r\nContent-Length: {len(body)}\r\n\r\n".encode()
                + body
            )
        time.sleep(20)
        [s.close() for s in waits]
    elections = unplanned() - before
    verdict(
        elections == 0 and w.longest < 1,
        f"{elections:.0f} unplanned elections in 20 s; a tiny request waited {w.longest:.1f} s, p99 {w.p99:.2f} s",
    )
