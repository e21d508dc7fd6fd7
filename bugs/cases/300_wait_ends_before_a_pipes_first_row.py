"""From the start of a load until it succeeds, `wait` and `work --until-done` do not end for its
name (docs/files.md; bug 110). A slow program pipes a second batch to `load`, with the name in the
first column, and has printed nothing when the first batch runs out. The worker must run both.
CONTROL=1 gives the name with `--as`."""

import os
import subprocess
import time

from harness.cluster import INT, STRING, Cluster, verdict

CONTROL, PATTERN = os.environ.get("CONTROL"), '("job", ?int, ?string)'
with Cluster(nodes=1, shards=1) as c:
    c.http().must("out", tuples=[["job", -n, "CCN"] for n in range(1, 6)])
    load = c.spawn(
        "load", "-", *(["--as", "job"] if CONTROL else []), stdin=subprocess.PIPE, text=True
    )
    time.sleep(2)
    worker, waiter = (
        c.spawn("work", PATTERN, "--until-done", "--", "true"),
        c.spawn("wait", PATTERN),
    )
    time.sleep(4)
    early = {"work": worker.poll(), "wait": waiter.poll()}
    load.communicate("".join(f"{'' if CONTROL else 'job,'}{n},CCO\n" for n in range(20)), 20)
    assert load.returncode == 0
    worker.wait(20)
    waiter.wait(20)
    left = c.http().must("count", pattern=["job", INT, STRING])["waiting"]
    verdict(
        left == 0 and set(early.values()) == {None},
        f"exit codes 6 s into the load: {early}; {left} of its 20 jobs were never run",
    )
