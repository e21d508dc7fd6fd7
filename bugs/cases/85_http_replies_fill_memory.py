"""A node keeps near its --memory when many clients are owed a large reply, also over HTTP. Here 800
HTTP callers wait with `rd` for one parameter tuple of 1 MB, on a node with --memory 256MiB. They
read their replies in turn, as callers behind a slow link would."""

import http.client
import json
import socket
import time

from harness.cluster import STRING, Cluster, verdict

MEMORY, ALLOWED, CALLERS = 256, 768, 800  # MiB
with Cluster("--memory", f"{MEMORY}MiB", nodes=1, shards=2) as c:
    callers = []
    for _ in range(CALLERS):
        h = http.client.HTTPConnection(c.addrs[0], timeout=100)
        h.sock = socket.socket()
        h.sock.setsockopt(
            socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1460
        )  # as on Ethernet; loopback's buffers would take a whole reply
        h.sock.settimeout(100)
        h.sock.connect((h.host, h.port))
        h.request("POST", "/v1/spaces/default/rd", json.dumps({"pattern": ["param", STRING]}))
        callers.append(h)
    time.sleep(2)
    before = c.rss()[0]
    c.http().must("out", tuple=["param", "x" * 1_000_000])
    time.sleep(5)
    served = 0
    for h in callers:
        r = h.getresponse()
        served += r.status == 200 and len(r.read()) > 1_000_000
        h.close()
    peak = c.rss("VmHWM")[0]
    verdict(
        all(c.alive()) and peak < ALLOWED,
        f"{served} of {CALLERS} served; the node went from {before} to {peak} MiB with --memory {MEMORY}MiB",
    )
