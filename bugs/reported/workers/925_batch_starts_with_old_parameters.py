"""A job's parameters "are at most 2 s old when it starts", and a loop waits for one that is missing (C5). The jobs here read a cutoff and a
model. The worker starts before the model is written. The cutoff is changed, and 6 s later the model is written, so no job can have started
before the change. Every result must have the new cutoff. With CONTROL=1 the worker has no batches."""

from common import *

CHILD = """
import json
source, sink = open(3, "rb", closefd=False), open(3, "w", closefd=False)
def send(**message): print(json.dumps(message), file=sink, flush=True)
def result(job): return ["result", job["tuple"][1], job["reads"][0][1]]
send(type="ready", version=1, batch=True)
for line in source:
    m = json.loads(line)
    if m["type"] == "job":
        send(type="done", n=m["n"], outs=[result(m)])
    else:
        send(type="rows", n=m["n"], outs=[result(json.loads(source.readline())) for _ in range(m["count"])])
        send(type="done", n=m["n"])
"""
with Cluster(shards=4) as c:
    out(c, [["cutoff", "old"]] + [["job", i] for i in range(200)])
    worker = c.spawn(
        "work",
        '("job", ?int)',
        "--persistent",
        "--until-done",
        "--jobs",
        2,
        *([] if CONTROL else ["--batch", 100]),
        "--read",
        '("cutoff", ?string)',
        "--read",
        '("model", ?int)',
        "--",
        sys.executable,
        write(c, "child.py", CHILD),
    )
    until(lambda: counts(c, '("job", ?int)')["claimed"], 10)
    time.sleep(1)
    assert c.cli("update", '("cutoff", ?string)', "--set", '("cutoff", "new")').returncode == 0
    time.sleep(6)
    out(c, [["model", 1]])
    assert worker.wait(60) == 0
    old, new = (counts(c, f'("result", ?int, "{age}")')["waiting"] for age in ("old", "new"))
verdict(
    old == 0 and new == 200,
    f"{old} of {old + new} stored results were made with a cutoff that had been replaced 6 s before their jobs started",
)
