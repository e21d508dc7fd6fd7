"""A worker's connection breaks during one second in which no thread can be started. A full `ulimit
-u` or pids.max does that for a moment; Python 3.12.0 to 3.12.2 do it for good once the main thread
has returned. Right: the client reconnects, and the job is finished."""

import os
import subprocess

from harness.cluster import INT, Cluster, say, verdict
from harness.forwarder import Forwarder

PROGRAM = """
import sys, threading, time, shardline
with shardline.connect().claim("job", int) as job:
    threading.stack_size(1 << 47)  # more than there is, so the system refuses every new thread
    print("holding", flush=True); sys.stdin.readline(); time.sleep(1)
    threading.stack_size(0)
    job.out("result", 1)
"""
with Cluster(nodes=1, shards=4) as c:
    h = c.http()
    h.must("out", tuple=["job", 1])
    front = Forwarder(int(c.addrs[0].split(":")[1]) + 1, c.addrs[0])
    worker = subprocess.Popen(
        [os.environ["SHARDLINE_PYTHON"], "-c", PROGRAM],
        env={**c.env, "SHARDLINE_ADDR": front.addr},
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
    )
    c.others.append(worker)
    assert worker.stdout.readline() == "holding\n"
    front.cut()
    error = worker.communicate("\n", timeout=40)[1]
    say(error)
    stored = h.must("count", pattern=["result", INT])["waiting"]
    verdict(
        stored == 1,
        f"{stored} of 1 results stored; the worker said: {(error.strip().splitlines() or ['nothing'])[-1][:100]}",
    )
