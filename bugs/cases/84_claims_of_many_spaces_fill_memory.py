"""Twenty keyed spaces each hold claims on up to 600 jobs of 100 KB. Claims are refused once they
take a sixth of --memory, with a small reserve for each space. Nodes of 256 MiB must stay within 15%
of that, however many spaces there are. (SPACES=2 is the control.)"""

import os
import time

from harness.cluster import INT, STRING, Cluster, threads, verdict

with Cluster("--memory", "256MiB") as c:
    blob, held, stop = os.urandom(50000).hex(), [0] * 3, time.time() + 150
    for k in range(int(os.environ.get("SPACES", 20))):
        if time.time() > stop or max(c.rss()) > 600:
            break
        space = f"group{k}"
        c.http(0).call("PUT", f"/v1/spaces/{space}", {"keys": {"job": 1}})
        for b in range(20):
            c.http(0).must("out", space, tuples=[["job", 30 * b + i, blob] for i in range(30)])

        def claim(i):
            h, refusals = c.http(i), 0
            while refusals < 10:
                s, r = h.post(
                    "claim",
                    space,
                    pattern=["job", INT, STRING],
                    max=10,
                    lease_ms=3600000,
                    timeout_ms=1000,
                )
                if s == 200:
                    held[i] += len(r["claims"])
                else:
                    refusals += 1 if s == 429 else 10

        threads(3, claim)
    peak = max(c.rss("VmHWM"))
    verdict(
        peak <= 256 * 1.15,
        f"{sum(held) // 10} MB of jobs claimed, where a sixth of the memory is 45 MB; peak RSS {peak} MiB on 256",
    )
