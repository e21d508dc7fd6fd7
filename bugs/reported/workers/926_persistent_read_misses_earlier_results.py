"""A program "sees the results of its slot's earlier jobs, because `--read` and its calls ... wait for those" (C6), and "all the flags of
`work` apply" to a persistent one. One slot runs 200 steps of a search. Each reads the best score, and improves it by one. So the best must
end at 200. With CONTROL=1 the same step is a script that is started for each job."""

from common import *

CHILD = """
import json
source, sink = open(3, "rb", closefd=False), open(3, "w", closefd=False)
def send(**message): print(json.dumps(message), file=sink, flush=True)
send(type="ready", version=1)
for line in source:
    job = json.loads(line)
    send(type="done", n=job["n"], outs=[["best", job["reads"][0][1] + 1]])
"""
with Cluster(shards=4) as c:
    out(c, [["best", 0]] + [["step", i] for i in range(200)])
    program = (
        ["--", write(c, "step.sh", '#!/bin/sh\necho "(\\"best\\", $(($4 + 1)))"\n')]
        if CONTROL
        else ["--persistent", "--", sys.executable, write(c, "child.py", CHILD)]
    )
    r = c.cli(
        "work",
        '("step", ?int)',
        "--read",
        '("best", ?int)',
        "--keep-max",
        "best:1",
        "--signal-grace",
        0,
        "--until-done",
        *program,
    )
    assert r.returncode == 0, r.stderr
    [[_, best]] = scan(c, '("best", ?int)')
verdict(best == 200, f"after 200 steps in one slot, the best is {best}")
