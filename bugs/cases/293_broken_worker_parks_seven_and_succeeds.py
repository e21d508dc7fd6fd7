"""A worker that parks healthy jobs because its machine broke does not succeed (bugs 30 and 244). A
licence expires after 13 of 20 jobs. The worker must not park the other 7 and exit with 0. CONTROL=1
adds one more job."""

import os

from harness.cluster import INT, Cluster, say, verdict

JOBS = 21 if os.environ.get("CONTROL") else 20
with Cluster(nodes=1, shards=1) as c:
    c.http().must("out", tuples=[["job", n] for n in range(JOBS)])
    work = c.cli(
        "work",
        '("job", ?int)',
        "--until-done",
        "--",
        "sh",
        "-c",
        '[ $2 -lt 13 ] || { echo "the licence has expired" >&2; exit 1; }',
        "sh",
        timeout=60,
    )
    parked = c.http().must("count", pattern=["job", INT])["parked"]
    say(work.stderr[-200:])
    verdict(
        work.returncode or not parked,
        f"{parked} of {JOBS} healthy jobs were parked, and the worker exited with {work.returncode}",
    )
