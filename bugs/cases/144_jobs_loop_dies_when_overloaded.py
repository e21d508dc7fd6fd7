"""A worker loop waits while claims are refused with `overloaded`, and goes on when there is room.
Another program of the same space holds large jobs until the node refuses more, and ends 5 s later.
A Python `jobs` loop, `space.work` and `shardline work` start meanwhile, and each must do its jobs.
CONTROL=1 leaves that program's claims out."""

import os
import subprocess
import sys
import time

from harness.cluster import INT, Cluster, say, verdict

import shardline

with Cluster("--memory", "128MiB", nodes=1, shards=1) as c:
    hoarder, held = shardline.connect(c.addrs[0]), []
    hoarder.out_many([("large", n, "x" * 500_000) for n in range(100)])
    hoarder.out_many([(bag, n) for bag in ("jobs", "work", "shell") for n in range(10)])
    try:
        while not os.environ.get("CONTROL"):
            held.append(hoarder.claim("large", int, str, timeout=5))
            time.sleep(0.02)
    except shardline.Overloaded:
        say("refused after", len(held), "claims")

    def python(code):
        return subprocess.Popen(
            [sys.executable, "-c", "import shardline\nspace = shardline.connect()\n" + code],
            env=c.env,
        )

    workers = {
        "jobs": python("for job in space.jobs('jobs', int, until_done=True):\n    with job: pass"),
        "work": python("space.work(lambda job: None, 'work', int, until_done=True)"),
        "shell": c.spawn("work", '("shell", ?int)', "--until-done", "--", "true"),
    }
    c.others += workers.values()
    time.sleep(5)
    hoarder.close()
    codes = {name: w.wait(60) for name, w in workers.items()}
    left = {name: c.http(0).must("count", pattern=[name, INT])["waiting"] for name in workers}
    verdict(not any([*codes.values(), *left.values()]), f"exit codes {codes}; jobs left {left}")
