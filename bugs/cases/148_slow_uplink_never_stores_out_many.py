"""Python's `out_many` writes 4.6 MB of small tuples over a healthy uplink of 1 Mbit/s, which takes
37 s. Right: it ends within 150 s. With CONTROL=1 the program cuts the same tuples into calls of 0.5
MB."""

import os
import subprocess

from harness.cluster import INT, STRING, Cluster, verdict
from harness.forwarder import Forwarder

PROGRAM = """
import os, shardline
space, tuples = shardline.connect(), [("job", n, os.urandom(26).hex()) for n in range(75000)]
step = 8000 if os.environ.get("CONTROL") else len(tuples)
for first in range(0, len(tuples), step): space.out_many(tuples[first:first + step])
"""
port = int(os.environ.get("STRESS_PORT", 8200))
link = Forwarder(port + 1, f"127.0.0.1:{port}", rate=1e6 / 8)
with Cluster("--advertise", link.addr, nodes=1, shards=4) as c:
    program = subprocess.Popen(
        [os.environ["SHARDLINE_PYTHON"], "-c", PROGRAM],
        env={**c.env, "SHARDLINE_ADDR": link.addr},
        stderr=subprocess.PIPE,
        text=True,
    )
    c.others.append(program)
    try:
        program.wait(150)
    except subprocess.TimeoutExpired:
        program.kill()
    stored = c.http().must("count", pattern=["job", INT, STRING])["waiting"]
    verdict(
        stored == 75000,
        f"{stored} of 75000 tuples stored after {link.uploaded / 1e6:.1f} MB were sent; the program said: {program.stderr.read().strip()[-100:] or 'nothing'}",
    )
