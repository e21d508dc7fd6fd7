"""A Python client is given one address, and that node dies. "One address is enough." Right: table,
load and the calls of a space.work function fail over as the client's own calls do. Without timeout=
they would wait for ever."""

import os
import subprocess

from harness.cluster import Cluster, verdict

PROGRAM = """
import sys, shardline
space = shardline.connect(sys.argv[1]); space.out("result", 1); space.out("job", 1); print(flush=True); input()
def work():
    space.work(lambda job: job.out("seen", space.count("result", int, timeout=8).waiting), "job", int, limit=1)
    return space.read("seen", int, timeout=1)
calls = {"count": lambda: space.count("result", int, timeout=8), "table": lambda: space.table("result", int, timeout=8).num_rows,
         "load": lambda: space.load([(1,), (2,)], "row", timeout=8), "work": work}
failed = []
for name, call in calls.items():
    try: print(name, call(), file=sys.stderr)
    except shardline.ShardlineError as error: failed.append(name); print(name, repr(error), file=sys.stderr)
print(failed)
"""
with Cluster(shards=4) as c:
    p = subprocess.Popen(
        [os.environ["SHARDLINE_PYTHON"], "-c", PROGRAM, c.addrs[0]],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        bufsize=0,
    )
    c.others.append(p)
    p.stdout.readline()
    c.kill(0)
    failed = p.communicate(b"\n", timeout=120)[0].decode().strip()
    verdict(failed == "[]", f"calls that failed after one node of three died: {failed}")
