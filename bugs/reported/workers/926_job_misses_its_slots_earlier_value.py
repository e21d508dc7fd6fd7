"""A program's own commands see the results of its slot's earlier jobs (C6), and a value that a job puts is one of its results. Each of four
steps in one slot gets the checkpoint that the last one has put, by a reference that it keeps in a file. No step may fail.
With CONTROL=1 the worker has --ahead 0."""

from common import *

with Cluster(shards=4) as c:
    c.env["XDG_CACHE_HOME"] = str(c.dir / "cache")
    out(c, [["step", i] for i in range(4)])
    script = write(
        c,
        "step.sh",
        f'#!/bin/sh -e\ncd {c.dir}\nif [ -e ref ]; then {BIN} value get "$(cat ref)" > state; fi\necho "$2" >> state\n{BIN} value put state > ref\n',
    )
    r = c.cli(
        "work",
        '("step", ?int)',
        "--until-done",
        "--json",
        *(["--ahead=0"] if CONTROL else []),
        "--",
        script,
    )
    print(r.stderr[-300:])
    totals = json.loads(r.stdout)
verdict(
    totals["finished"] == 4 and totals["failed"] + totals["released"] == 0,
    f"{totals['failed']} tries failed, because the last step's value was not there",
)
