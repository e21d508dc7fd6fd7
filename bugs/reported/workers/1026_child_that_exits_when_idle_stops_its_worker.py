"""If a child "exits between jobs", the worker only starts another (C41). The child here exits after half a second without a job, to free its
GPU. A worker of four slots gets one job a second. It must do all ten. With CONTROL=1 it has one slot."""

from common import *

CHILD = """
import json, select
source, sink = open(3, "rb", closefd=False), open(3, "w", closefd=False)
def send(**message): print(json.dumps(message), file=sink, flush=True)
send(type="ready", version=1)
while select.select([3], [], [], 0.5)[0] and (line := source.readline()):
    send(type="done", n=json.loads(line)["n"], outs=[["result", 1]])
"""
with Cluster(shards=4) as c:
    worker = c.spawn(
        "work",
        '("job", ?int)',
        "--persistent",
        "--jobs",
        1 if CONTROL else 4,
        "--",
        sys.executable,
        write(c, "child.py", CHILD),
    )
    for i in range(10):
        time.sleep(1)
        out(c, [["job", i]])
    until(lambda: counts(c, '("result", ?int)')["waiting"] == 10, 5)
    code, results = worker.poll(), counts(c, '("result", ?int)')["waiting"]
verdict(
    code is None and results == 10,
    f"{results} of 10 jobs were done, and the worker {'goes on' if code is None else f'has exited with {code}'}",
)
