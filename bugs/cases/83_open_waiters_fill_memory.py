"""18,000 blocked takes (three for each of 6,000 workers) each wait for their own open pattern,
(?string, ID, ?string), on 64 shards. Nodes of 512 MiB must stay within 15% of that, or refuse some
waiters. When the matches come, the rest are woken within 10 s. (N=3000 is the control.)"""

import json
import os
import resource
import selectors
import socket
import time

from harness.cluster import STRING, Cluster, verdict

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
N = int(os.environ.get("N", 18000))
with Cluster("--memory", "512MiB") as c:
    sel, answers = selectors.DefaultSelector(), {}
    for i in range(N):
        host, port = c.addrs[i % 3].split(":")
        s, body = (
            socket.create_connection((host, int(port))),
            json.dumps({"pattern": [STRING, i, STRING]}).encode(),
        )
        s.sendall(
            f"POST /v1/spaces/default/in HTTP/1.1\r\nHost: {host}:{port}\r\nConnection: close\r\nContent-Length: {len(body)}\r\n\r\n".encode()
            + body
        )
        sel.register(s, selectors.EVENT_READ)
    time.sleep(15)
    began = time.time()
    c.http(0).post("out", tuples=[[f"reply{i % 100}", i, "x"] for i in range(N)], timeout_ms=50000)
    while sel.get_map() and time.time() - began < 120:
        for key, _ in sel.select(1):
            answers[key.fileobj] = key.fileobj.recv(4096)[9:12]
            sel.unregister(key.fileobj)
            key.fileobj.close()
    took, peak, codes = time.time() - began, max(c.rss("VmHWM")), list(answers.values())
    elections = (
        sum(c.metric(i, "shardline_unplanned_elections_total") for i in range(3)) - 65
    )  # less the founding ones
    verdict(
        peak <= 512 * 1.15 and took < 10 and codes.count(b"200") + codes.count(b"429") == N,
        f"peak RSS {peak} MiB on 512; {codes.count(b'200')} woken and {codes.count(b'429')} refused in {took:.1f} s; {elections:.0f} unplanned elections",
    )
