"""A function gives the same results under `space.work` as in a plain loop (bugs 131 and 298).
docs/python.md: a context variable that holds a connection "starts as on a new thread". This one
holds a helper with a table of 120,000 numbers and a connection, made at first use. The program has
used it once, before the loop. CONTROL=1 makes the table 1,000."""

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

class Database:
    def __init__(self):
        self.weights = [n / 2 for n in range(1000 if os.environ.get("CONTROL") else 120_000)]
        self.path = sys.argv[1]
        self.connection = socket.socket(socket.AF_UNIX)
        self.connection.connect(self.path)

def look_up(n):
    if database.get() is None:
        database.set(Database())
    database.get().connection.sendall(b"%08d" % n)
    return int(database.get().connection.recv(8, socket.MSG_WAITALL))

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
