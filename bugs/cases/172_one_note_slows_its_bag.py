"""A bag holds 8,000,000 jobs. One of them fails, is claimed again, and is released, as by a worker
that is stopped. The nodes are restarted one at a time. Then the jobs are exported and cancelled,
beside a light load of small requests. Right: the small requests pass within 0.15 s and nobody is
elected, as after the same restarts when that job had not failed (CONTROL=1)."""

import os
import signal
import time

from harness.bystander import Watch
from harness.cluster import INT, Cluster, verdict

import shardline

JOBS, PATTERN = 8_000_000, '("job", ?int)'
with Cluster() as c:
    with shardline.connect(c.addrs) as space:
        for first in range(0, JOBS, 100_000):
            space.out_many([("job", n) for n in range(first, first + 100_000)])
    h = c.http(0)
    if not os.environ.get("CONTROL"):
        h.must("fail", claim=h.must("claim", pattern=["job", INT])["claim"], error="out of memory")
    h.must("release", claim=h.must("claim", pattern=["job", INT])["claim"])
    time.sleep(17)  # every node has written a checkpoint
    for i in range(3):
        c.kill(i, signal.SIGTERM)
        c.start(i, "--listen", c.addrs[i], "--memory-dir", c.dir / f"mem{i}")
        assert c.ready()
        time.sleep(1)
    time.sleep(15)  # leaders have moved back
    with Watch(c, "export and cancel") as watch:
        export, cancel = (
            c.cli("export", PATTERN, "-o", c.dir / "jobs.csv"),
            c.cli("cancel", PATTERN),
        )
    assert export.returncode == 0 and cancel.stdout.strip() == str(JOBS), (export, cancel)
    verdict(
        watch.longest < 0.15 and watch.elections == 0,
        f"export took {export.took:.1f} s and cancel {cancel.took:.1f} s; the longest small request {watch.longest:.2f} s; {watch.elections:.0f} elections",
    )
