"""A script with `executor(processes=2)` has a bug: its calls never end. It is stopped with Ctrl-C, mended, and run again. The second
run must give its results. CONTROL=1 empties the space between the two runs."""

from userprog import *

SCRIPT = """
import json, os, time, shardline

def score(n):
    os.write(1, b"started\\n")
    while %s:
        time.sleep(0.1)
    return n * n

with shardline.connect() as space:
    executor = space.executor(processes=2)
    futures = [executor.submit(score, n) for n in range(8)]
    print(json.dumps([future.result() for future in futures]))
"""
with Cluster(nodes=1, shards=4) as c:
    first = start(c, SCRIPT % "True")
    await_line(first, "started")
    time.sleep(3)
    first.send_signal(signal.SIGINT)
    assert ends(first, 30)
    left = c.http().must(
        "count", pattern=["shardline.call", STRING, INT, {"any": "bytes"}, {"any": "bytes"}]
    )
    if CONTROL:
        assert c.cli("space", "empty", "default", "--yes").returncode == 0
    second = start(c, SCRIPT % "False")
    ok = ends(second, 30) and json.loads(second.lines()[-1]) == [n * n for n in range(8)]
verdict(
    ok,
    f"the closed client left these calls: {left}; the mended script {'gave its results' if ok else 'had not ended after 30 s'}",
)
