"""docs/workers.md: workers that park more than a few last jobs because their machines broke end
with an error (bugs 30 and 244). No job is bad. The licence server is away for 4 s early in the
campaign, and goes for good before the last 40 jobs, which three workers then park. They must not
all exit with 0. CONTROL=1 leaves out the early outage."""

import os
import subprocess
import time

from harness.cluster import INT, Cluster, verdict

ALL, LOST = 300, 40
with Cluster(nodes=1, shards=4) as c:
    h, down = c.http(), c.dir / "down"

    def left():
        return h.must("count", pattern=["job", INT])["waiting"]

    h.must("out", tuples=[["job", n] for n in range(ALL)])
    script = f'[ ! -e {down} ] || {{ echo "no licence" >&2; exit 1; }}; sleep 0.05'
    workers = [
        c.spawn(
            "work",
            '("job", ?int)',
            "--until-done",
            "--",
            "sh",
            "-c",
            script,
            "sh",
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        for _ in range(3)
    ]
    while left() > ALL - 20:
        time.sleep(0.01)
    if not os.environ.get("CONTROL"):
        down.touch()
        time.sleep(4)
        down.unlink()
    while left() > LOST:
        time.sleep(0.01)
    down.touch()
    codes = [w.wait(200) for w in workers]
    parked = h.must("count", pattern=["job", INT])["parked"]
    verdict(
        any(codes) or parked <= 10,
        f"{parked} healthy jobs were parked, and the workers exited with {codes}",
    )
