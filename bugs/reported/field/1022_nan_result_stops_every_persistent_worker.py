"""A persistent child writes its answers with Python's json, and one score is NaN. That job must be stored or parked, and no worker stopped.
CONTROL=1 writes null instead, as JavaScript does."""

from lib import *
import shardline

CHILD = """
import json, os, socket
link = socket.socket(fileno=3)
def send(**message): link.sendall(json.dumps(message).encode() + b"\\n")
send(type="ready", version=1)
for line in link.makefile():
    job = json.loads(line)
    n = job["tuple"][1]
    score = -7.5 if n != 5 else None if os.environ.get("CONTROL") else float("nan")
    send(type="done", n=job["n"], outs=[["result", n, score]])
"""
with Cluster(nodes=1) as c, shardline.connect(c.addrs) as space:
    space.out_many(("job", n) for n in range(2000))
    stopped = 0
    while (
        stopped < 20
        and c.cli(
            "work",
            '("job", ?int)',
            "--persistent",
            "--until-done",
            "--allow-parked",
            "--",
            sys.executable,
            "-c",
            CHILD,
        ).returncode
    ):
        stopped += 1
    left = space.count("job", int)
verdict(
    stopped == 0 and left.waiting == 0 and left.parked <= 1,
    f"one job stopped {stopped} workers of 20; {left.waiting} jobs of 2000 are waiting, and {left.parked} parked",
)
