"""`work --priority 5 --delay 30s` writes "the results with that priority or delay" (cli.md), and a job can write a group "as one of its results"
(guides/stages.md). A persistent child answers with a group of one member, and names no priority or delay. With CONTROL=1 that member is a plain result."""

from lib import *

outs = (
    [["relax", 1]]
    if os.environ.get("CONTROL")
    else [{"then": True}, ["choose", 1], {"member": True}, ["relax", 1]]
)
CHILD = f"""import json, os
jobs, answers = os.fdopen(3), os.fdopen(os.dup(3), "w", 1)
print(json.dumps({{"type": "ready", "version": 1}}), file=answers)
for line in jobs: print(json.dumps({{"type": "done", "n": json.loads(line)["n"], "outs": {outs!r}}}), file=answers)
"""
with Cluster(nodes=1, shards=4) as c:
    h = c.http()
    h.must("out", tuple=["job", 1])
    worked = c.cli(
        "work",
        '("job", ?int)',
        "--persistent",
        "--until-done",
        "--priority",
        5,
        "--delay",
        "5s",
        "--",
        sys.executable,
        "-c",
        CHILD,
        timeout=30,
    )
    assert worked.returncode == 0, worked.stderr
    delayed = h.must("count", pattern=["relax", INT])["delayed"]
    priority = h.must("claim", pattern=["relax", INT], timeout_ms=10000).get("priority", 0)
verdict(
    delayed == 1 and priority == 5,
    f"the result was {'delayed' if delayed else 'visible at once'}, and has priority {priority}",
)
