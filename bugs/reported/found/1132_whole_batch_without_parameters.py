"""A whole batch of jobs whose parameter is missing holds up none of the jobs behind it. With CONTROL=1, only half a batch lacks it."""

import os
import time

from harness.cluster import Cluster, verdict

CHILD = r"""exec <&3 >&3
echo '{"type":"ready","version":1,"batch":true}'
sed -un 's/.*"type":"batch","n":\([0-9]*\).*/{"type":"done","n":\1}/p'"""
JOBS = '("job", ?int, ?int)'
LACKING = 5 if os.environ.get("CONTROL") else 12

with Cluster(nodes=1, shards=1) as c:
    c.http().must("out", tuples=[["param", 0]] + [["job", n, int(n < LACKING)] for n in range(200)])
    c.spawn(
        "work",
        JOBS,
        "--persistent",
        "--batch",
        "10",
        "--read",
        '("param", @2)',
        "--",
        "bash",
        "-c",
        CHILD,
    )
    deadline = time.monotonic() + 15
    while (left := int(c.cli("count", '("job", ?int, 0)').stdout)) and time.monotonic() < deadline:
        time.sleep(0.2)
    verdict(left == 0, f"{left} of the {200 - LACKING} jobs with a parameter still wait")
