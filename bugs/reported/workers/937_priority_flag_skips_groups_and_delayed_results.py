"""`work --priority 5` writes "the results with that priority", all of work's flags apply to a persistent child, and a priority applies to all of
a group's jobs (docs/reference/cli.md, persistent.md, concepts.md). The child here writes a group of two and a delayed result, and names no
priority. All four must have priority 5. With CONTROL=1 it writes them as plain results."""

from common import *

OUTS = [
    {"delay_ms": 1},
    ["next", 0],
    {"then": True},
    ["next", 1],
    {"member": True},
    ["next", 2],
    ["next", 3],
]
CHILD = f"""
import json
source, sink = open(3, "rb", closefd=False), open(3, "w", closefd=False)
def send(**message): print(json.dumps(message), file=sink, flush=True)
send(type="ready", version=1)
for line in source: send(type="done", n=json.loads(line)["n"], outs={[item for item in OUTS if isinstance(item, list) or not CONTROL]})
"""
with Cluster(shards=4) as c:
    out(c, [["job", 1]])
    assert (
        c.cli(
            "work",
            '("job", ?int)',
            "--persistent",
            "--priority",
            5,
            "--until-done",
            "--",
            sys.executable,
            write(c, "child.py", CHILD),
        ).returncode
        == 0
    )
    priorities = []
    for _ in range(4):
        job = c.http().must("claim", pattern=["next", INT], timeout_ms=10000)
        priorities.append(job.get("priority", 0))
        assert c.cli("finish", job["claim"]).returncode == 0
verdict(
    priorities == [5] * 4,
    f"the results of a worker with --priority 5 have the priorities {priorities}",
)
