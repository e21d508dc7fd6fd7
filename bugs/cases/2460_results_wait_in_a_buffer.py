"""A resumed job stores all its results. Its program prints them into its own buffer, which hides
them from the worker, and dies once after a save. CONTROL=1 flushes, so the save is refused."""

import os
import sys

from harness.cluster import INT, Cluster, verdict

PROGRAM = """
import os, sys, time
output = open(1, "w", buffering=int(sys.argv[1]))
done = int(open("state").read()) if os.path.exists("state") else 0
for n in range(done + 1, 11):
    output.write(f"result\\t{n}\\n")
    with open("new", "w") as state:
        state.write(str(n))
    os.rename("new", "state")
    time.sleep(0.3)
    if n == 5 and os.environ["SHARDLINE_FAILURES"] == "0":
        os._exit(1)
output.close()
"""
COMMAND = sys.executable, "-c", PROGRAM, "1" if os.environ.get("CONTROL") else "4096"

with Cluster(nodes=1, shards=4) as c:
    c.http().must("out", tuples=[["job", 1]])
    c.cli("work", '("job", ?int)', "--until-done", "--state-file", "state", "--", *COMMAND)
    stored = c.http().must("count", pattern=["result", INT])["waiting"]
    verdict(stored == 10, f"{stored} of 10 results are stored")
