"""A script loops over the `map` of a named executor, and gets one Ctrl-C. When it is run again, `futures` must give every call's
result. CONTROL=1 sends SIGTERM instead."""

from userlib import *

SWEEP = """
import json, time, shardline

def dock(n):
    time.sleep(0.2)
    return n * n

with shardline.connect() as space:
    executor = space.executor("sweep", processes=1)
    if not executor.futures():
        for result in executor.map(dock, range(50)):
            print(result, flush=True)
    executor.shutdown()
    futures = executor.futures()
    print(json.dumps([sum(not f.cancelled() and f.result() == n * n for n, f in enumerate(futures)), sum(f.cancelled() for f in futures)]))
"""
with Cluster(nodes=1, shards=4) as c:
    (c.dir / "program.py").write_text(SWEEP)
    first = start(c, "program.py", stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    assert [first.stdout.readline() for _ in range(3)] == ["0\n", "1\n", "4\n"]
    time.sleep(0.1)
    first.send_signal(signal.SIGTERM if CONTROL else signal.SIGINT)
    first.wait(60)
    right, cancelled = program(c, SWEEP)
verdict(
    right == 50,
    f"after the restart, {right} of 50 calls have their result, and {cancelled} are cancelled",
)
