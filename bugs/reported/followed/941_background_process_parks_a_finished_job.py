""" "Whatever a successful program leaves running is killed at once", and only a daemon with its own session fails the try (reference/cli.md; C30, C31).
This script starts a monitor with `&`, prints its result and exits with 0. CONTROL=1 starts none."""

from common import *

with Cluster(shards=4) as c:
    script = write(
        c,
        "dock.sh",
        "#!/bin/sh\n" + ("" if CONTROL else "sleep 100 &\n") + """echo '("result", 1)'\n""",
    )
    must(c, "out", '("job", 1)')
    r = c.cli("work", '("job", ?int)', "--until-done", "--", script)
    say(r.stderr.strip()[-400:])
    results, parked = counts(c, '("result", ?int)')["waiting"], counts(c, '("job", ?int)')["parked"]
verdict(results == 1, f"{results} results are stored, and {parked} jobs are parked")
