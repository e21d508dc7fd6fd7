"""A broken slot, "such as a dead GPU", costs only a few jobs a try, and its worker stops if others can do those jobs (C19). The campaign here
is 300 equal tuples, as for a Monte Carlo run. One of four GPUs fails at once. No job may be parked, and at most 30 tries may be lost.
With CONTROL=1 each job has a number of its own."""

from common import *

JOBS = '("sample", ?int)'
with Cluster(shards=4) as c:
    out(c, [["sample", i if CONTROL else 100_000] for i in range(300)])
    script = write(
        c,
        "job.sh",
        '#!/bin/sh\n[ "$CUDA_VISIBLE_DEVICES" = 3 ] && { echo "no such device" >&2; exit 1; }\nsleep 0.3\necho "(\\"hits\\", 1)"\n',
    )
    r = c.cli(
        "work", JOBS, "--gpus", "0,1,2,3", "--until-done", "--json", "--", script, timeout=150
    )
    print(r.stderr[-300:])
    totals, left = json.loads(r.stdout), counts(c, JOBS)
verdict(
    left["parked"] == 0 and totals["failed"] <= 30,
    f"exit {r.returncode}; the dead GPU cost {totals['failed']} tries, and parked {left['parked']} of 300 good jobs",
)
