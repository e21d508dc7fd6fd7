"""`--limit N` exits with 0 "once N jobs have run" (C37), and a child that "exits between jobs" is only replaced (C41). The child here exits
after each job. Of 100 jobs, exactly 20 must run. With CONTROL=1 the worker serves one space."""

from common import *

CHILD = """
import json
source, sink = open(3, "rb", closefd=False), open(3, "w", closefd=False)
def send(**message): print(json.dumps(message), file=sink, flush=True)
send(type="ready", version=1)
if line := source.readline(): send(type="done", n=json.loads(line)["n"], outs=[["result", 1]])
"""
with Cluster(shards=4) as c:
    for space in "ab":
        assert c.cli("space", "create", space).returncode == 0
        out(c, [["job", i] for i in range(50)], "--space", space)
    r = c.cli(
        "work",
        '("job", ?int)',
        "--space",
        "a" if CONTROL else "a,b",
        "--persistent",
        "--limit",
        20,
        "--json",
        "--",
        sys.executable,
        write(c, "child.py", CHILD),
    )
    totals = json.loads(r.stdout)
ran = totals["finished"] + totals["failed"]
verdict(r.returncode == 0 and ran == 20, f"exit {r.returncode} after {ran} of 20 jobs")
