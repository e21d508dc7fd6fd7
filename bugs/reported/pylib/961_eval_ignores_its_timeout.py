"""`eval(timeout=2)` is called while the cluster is down, with a function that uses 100 KB of data. It must raise in time.
CONTROL=1 uses 100 bytes."""

from userprog import *

PROGRAM = """
import sys, shardline

space, receptor = shardline.connect(), bytes(int(sys.argv[1]))
print("connected"); input()
try: space.eval("result", lambda: len(receptor), timeout=2)
except shardline.ShardlineError as error: print(type(error).__name__)
"""
with Cluster(nodes=1, shards=4) as c:
    p = start(c, PROGRAM, 100 if CONTROL else 100_000)
    await_line(p, "connected")
    c.kill(0)
    time.sleep(0.5)
    go(p)
    ends(p, 20)
    raised = p.lines()[1:]
verdict(
    raised,
    f"eval(timeout=2) raised {raised[0]}"
    if raised
    else "eval(timeout=2) had not returned after 20 s",
)
