"""A healthy link has a round trip of 2.2 s, as a congested uplink or a satellite line may. Right:
the client learns that nodes are slow and stays, so ten writes end within two minutes. With
CONTROL=1 the round trip is 0.6 s."""

import os
import queue
import socket
import subprocess
import threading
import time

from harness.cluster import Cluster, verdict

PROGRAM = """
import shardline
space = shardline.connect(timeout=None)
for n in range(10): space.out("python", n); print(n, flush=True)
"""
trip, delay, accepted = (
    float(os.environ.get("TRIP", 0.6 if os.environ.get("CONTROL") else 2.2)),
    0,
    0,
)


def carry(source, sink):
    pieces = queue.Queue()

    def read():
        try:
            while data := source.recv(65536):
                pieces.put((time.time() + delay, data))
        except OSError:
            pass
        pieces.put((time.time() + delay, b""))

    threading.Thread(target=read, daemon=True).start()
    try:
        for due, data in iter(pieces.get, None):
            time.sleep(max(0, due - time.time()))
            if not data:
                return sink.shutdown(socket.SHUT_WR)
            sink.sendall(data)
    except OSError:
        pass


def accept(listener):
    global accepted
    while True:
        near = listener.accept()[0]
        accepted += 1
        try:
            far = socket.create_connection(("127.0.0.1", port))
        except OSError:
            near.close()
            continue
        for ends in (near, far), (far, near):
            threading.Thread(target=carry, args=ends, daemon=True).start()


port = int(os.environ.get("STRESS_PORT", 8200))
link = f"127.0.0.1:{port + 1}"
threading.Thread(
    target=accept, args=[socket.create_server(("127.0.0.1", port + 1))], daemon=True
).start()
with Cluster("--advertise", link, nodes=1, shards=4) as c:
    c.env["SHARDLINE_ADDR"], delay = link, trip / 2
    command = c.cli("out", '("command", 1)', "--timeout", "60s")
    accepted = 0
    program = subprocess.Popen(
        [os.environ["SHARDLINE_PYTHON"], "-c", PROGRAM], env=c.env, stdout=subprocess.PIPE
    )
    c.others.append(program)
    try:
        program.wait(120)
    except subprocess.TimeoutExpired:
        program.kill()
    done = len(program.stdout.read().split())
    verdict(
        done == 10,
        f"at {trip} s a trip, {done} of 10 Python writes ended, over {accepted} connections; `shardline out` ended with {command.returncode} in {command.took:.0f} s",
    )
