"""A function gives the same results under `space.work` as in a plain loop (bugs 131 and 234). This
one opens its connection to a local database at first use, and keeps it in a context variable. The
program has used the same helper once, before the loop. CONTROL=1 leaves that one use out."""

import socket
import socketserver
import subprocess
import sys
import threading
import time

from harness.cluster import INT, Cluster, verdict

N = 200
WORK = f"""
import contextvars, os, socket, sys, shardline
database = contextvars.ContextVar("database", default=None)

def look_up(n):
    if database.get() is None:
        database.set(socket.socket(socket.AF_UNIX))
        database.get().connect(sys.argv[1])
    database.get().sendall(b"%08d" % n)
    return int(database.get().recv(8, socket.MSG_WAITALL))

if not os.environ.get("CONTROL"):
    look_up(0)
space = shardline.connect()
space.out_many(("job", n) for n in range({N}))
space.work(lambda job: job.out("result", job.tuple[1], look_up(job.tuple[1])), "job", int, processes=4, until_done=True)
"""


class Echo(socketserver.BaseRequestHandler):
    def handle(self):
        while question := self.request.recv(8, socket.MSG_WAITALL):
            time.sleep(0.005)
            self.request.sendall(question)


with Cluster(nodes=1, shards=1) as c:
    server = socketserver.ThreadingUnixStreamServer(str(c.dir / "db"), Echo)
    server.daemon_threads = True
    threading.Thread(target=server.serve_forever, daemon=True).start()
    subprocess.run(
        [sys.executable, "-c", WORK, server.server_address], env=c.env, timeout=25, check=True
    )
    results = c.http().must("scan", pattern=["result", INT, INT])["tuples"]
    wrong = sum(n != answer for _, n, answer in results)
    verdict(
        len(results) == N and not wrong,
        f"{len(results)} of {N} jobs are done, {wrong} with another job's answer",
    )
