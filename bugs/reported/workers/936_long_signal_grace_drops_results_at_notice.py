"""A worker that has notice "stores each result as soon as it comes", and hands back only the jobs that still run at the end of its grace (C13).
Here four jobs end within the --grace of 5 s, and --signal-grace has been raised to 30 s, as cli.md advises for a slow scheduler. The cluster is
healthy. The four results must be stored, and the worker must exit with 0. With CONTROL=1 the signal grace is 10 s."""

from common import *

with Cluster(shards=4) as c:
    out(c, [["job", i] for i in range(4)])
    script = write(c, "job.sh", '#!/bin/sh\nsleep 3\necho "(\\"result\\", $2)"\n')
    r = c.cli(
        "work",
        '("job", ?int)',
        "--jobs",
        4,
        "--stop-after",
        "2s",
        "--grace",
        "5s",
        "--signal-grace",
        "10s" if CONTROL else "30s",
        "--",
        script,
    )
    print(r.stdout, r.stderr)
    results = counts(c, '("result", ?int)')["waiting"]
verdict(
    r.returncode == 0 and results == 4,
    f"exit {r.returncode} after {r.took:.0f} s, with {results} of 4 results stored",
)
