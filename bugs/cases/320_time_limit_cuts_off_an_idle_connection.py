"""With `processes=1` the function asks a database over the program's TCP connection, and gets its
whole reply. One job then hangs in its own computation, once, and passes its time limit. Right: all
jobs are done. With CONTROL=1 that job hangs before it asks."""

import os
import socket
import subprocess
import sys
import threading

from harness.cluster import INT, Cluster, verdict

JOBS = 60
PROGRAM = """
import os, socket, sys, time, shardline
database = socket.create_connection(("127.0.0.1", int(sys.argv[1])))
def dock(job):
    hangs = job.tuple[1] == 10 and not job.failures
    if hangs and os.environ.get("CONTROL"): time.sleep(60)
    database.sendall(b"%08d" % job.tuple[1])
    answer = int(database.recv(8))
    if hangs: time.sleep(60)
    job.out("result", answer)
shardline.connect().work(dock, "job", int, processes=1, time_limit=1, until_done=True)
"""


def echo():
    peer = server.accept()[0]
    while question := peer.recv(8):
        peer.sendall(question)


server = socket.create_server(("127.0.0.1", 0))
threading.Thread(target=echo, daemon=True).start()
with Cluster(nodes=1, shards=4) as c:
    c.http().must("out", tuples=[["job", n] for n in range(JOBS)])
    command = [sys.executable, "-c", PROGRAM, str(server.getsockname()[1])]
    run = subprocess.run(command, env=os.environ | c.env, capture_output=True, timeout=100)
    done = c.http().must("count", pattern=["result", INT])["waiting"]
    verdict(done == JOBS, f"{done} of {JOBS} jobs are done; the worker exits with {run.returncode}")
