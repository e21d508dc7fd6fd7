"""One of ten calls runs a tool's `main`, which ends with `sys.exit(2)`. Each future has a done-callback that reads its result. All ten
futures must end. CONTROL=1 lets that call raise ValueError instead."""

from userprog import *

PROGRAM = """
import concurrent.futures, json, sys, shardline

def dock(n, how):
    if n == 3:
        raise SystemExit(2) if how == "exit" else ValueError(n)
    return n

with shardline.connect() as space:
    executor, results = space.executor(processes=1), []
    space.pause("shardline.call", str, int, bytes, bytes)  # until all the callbacks are in place
    futures = [executor.submit(dock, n, sys.argv[1]) for n in range(10)]
    for future in futures:
        future.add_done_callback(lambda future: results.append(future.result()))
    space.unpause("shardline.call", str, int, bytes, bytes)
    print(len(concurrent.futures.wait(futures, timeout=20).not_done))
"""
with Cluster(nodes=1, shards=4) as c:
    hanging = run(c, PROGRAM, "raise" if CONTROL else "exit")
verdict(hanging == 0, f"after 20 s, {hanging} of 10 futures had not ended")
