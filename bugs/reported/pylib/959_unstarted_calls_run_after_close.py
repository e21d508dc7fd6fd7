"""A program has 3,000 calls of 20 ms on a standing worker, and closes its client after 500. "Closing the client withdraws those that
have not started", so none may start once `close` has returned, in any of five rounds. CONTROL=1 first waits with `shutdown`."""

from userprog import *

PROGRAM = """
import json, os, sys, time, shardline

log = os.path.abspath(f"starts{os.getpid()}")
def dock(n):
    with open(log, "a") as file:
        file.write(f"{time.monotonic()}\\n")
    time.sleep(0.02 if n <= 500 else 0.3)
    return bytes(40_000)

with shardline.connect() as space:
    executor = space.executor()
    futures = [executor.submit(dock, n) for n in range(3000)]
    futures[500].result()
    if sys.argv[1] == "shutdown":
        executor.shutdown(cancel_futures=True)
closed = time.monotonic()
time.sleep(3)
print(sum(float(line) > closed + 0.05 for line in open(log)))
"""
with Cluster(nodes=1, shards=4) as c:
    c.others.append(
        subprocess.Popen([PYTHON, "-m", "shardline.worker", "--processes", "4"], env=c.env)
    )
    late = [run(c, PROGRAM, "shutdown" if CONTROL else "close") for _ in range(5)]
    left = c.http().must("count", pattern=[STRING, INT, INT, {"any": "bytes"}])["waiting"]
verdict(
    not any(late),
    f"{late} calls started after `close` had returned, and {left} outcomes are left in the space",
)
