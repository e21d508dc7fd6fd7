"""docs/workers.md: workers that park more than a few last jobs because their machines broke end
with an error (bugs 30 and 244). A first batch has a run of 80 bad molecules, which stay parked. In
the next batch the licence expires after 20 jobs, and the same three workers park the other 40,
which are healthy. They must not all exit with 0. CONTROL=1 gives the first batch no bad
molecules."""

import os
import subprocess

from harness.cluster import INT, Cluster, verdict

BAD, LOST = 0 if os.environ.get("CONTROL") else 80, 40
SCRIPT = '[ $2 -ge 0 ] || { echo "bad molecule" >&2; exit 1; }; [ $2 -lt 1020 ] || { echo "the licence has expired" >&2; exit 1; }; sleep 0.1'
with Cluster(nodes=1, shards=4) as c:

    def batch(jobs):
        c.http().must("out", tuples=[["job", n] for n in jobs])
        workers = [
            c.spawn(
                "work",
                '("job", ?int)',
                "--tries",
                2,
                "--until-done",
                "--",
                "sh",
                "-c",
                SCRIPT,
                "sh",
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
            )
            for _ in range(3)
        ]
        return [w.wait(200) for w in workers]

    first = batch([*range(20), *range(-BAD, 0), *range(20, 60)])
    assert not any(first), first
    codes = batch(range(1000, 1020 + LOST))
    parked = c.http().must("count", pattern=["job", INT])["parked"] - BAD
    verdict(
        any(codes) or parked <= 10,
        f"{parked} healthy jobs of the second batch were parked, and its workers exited with {codes}",
    )
