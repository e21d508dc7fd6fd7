"""1,500 HTTP workers on one node wait with `rd` for a parameter of 1 MB, with default flags. Once
it is written they all get it, and other HTTP requests on that node do not wait 5 s meanwhile.
(N=400 is the control: each of the node's sessions is then owed under 128 MiB.)"""

import json
import os
import resource
import selectors
import socket
import time

from harness.bystander import Watch
from harness.cluster import STRING, Cluster, verdict

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
N = int(os.environ.get("N", 1500))
with Cluster() as c:
    body, sel, answers = (
        json.dumps({"pattern": ["param", STRING]}).encode(),
        selectors.DefaultSelector(),
        {},
    )
    host, port = c.addrs[0].split(":")
    for _ in range(N):
        s = socket.create_connection((host, int(port)))
        s.sendall(
            f"POST /v1/spaces/default/rd HTTP/1.1\r\nHost: {c.addrs[0]}\r\nConnection: close\r\nContent-Length: {len(body)}\r\n\r\n".encode()
            + body
        )
        sel.register(s, selectors.EVENT_READ)
    time.sleep(2)
    with Watch(c, "beside the readers", nodes=[0]) as w:
        cpu, began = c.cpu()[0], time.time()
        c.http(1).must("out", tuple=["param", os.urandom(500000).hex()])
        while sel.get_map() and time.time() - began < 90:
            for key, _ in sel.select(1):
                data = key.fileobj.recv(1 << 20)
                answers.setdefault(key.fileobj, data[9:12])
                if not data:
                    sel.unregister(key.fileobj)
                    key.fileobj.close()
        took, cpu = time.time() - began, c.cpu()[0] - cpu
    served = list(answers.values()).count(b"200")
    verdict(
        served == N and w.longest < 5 and not w.errors,
        f"{served} of {N} readers served in {took:.1f} s, for {cpu:.1f} s of the node's CPU; a tiny request waited {w.longest:.1f} s, errors {w.errors}; "
        f"the node hung up on its own sessions {c.metric(0, 'shardline_slow_readers_total'):.0f} times",
    )
