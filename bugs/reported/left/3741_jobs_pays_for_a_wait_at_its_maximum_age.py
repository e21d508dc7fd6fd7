"""A job of Python's `jobs` waits for its own `out` until its claim reaches the maximum age. That should cost it no try.
A relay holds the request back, as a slow shard would. CONTROL=1 lets it pass."""

import contextlib
import socket

import shardline
from lib import *


def pump(source, sink):
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            if b"held back" in data and not os.environ.get("CONTROL"):
                threading.Timer(6, sink.sendall, [data]).start()
            else:
                sink.sendall(data)


def relay(listener, address):
    while True:
        client, node = listener.accept()[0], socket.create_connection(address.split(":"))
        for ends in (client, node), (node, client):
            threading.Thread(target=pump, args=ends, daemon=True).start()


with Cluster(nodes=1, shards=2) as c, socket.create_server(("127.0.0.1", 0)) as listener:
    threading.Thread(target=relay, args=(listener, c.addrs[0]), daemon=True).start()
    c.http().must("out", tuple=["job", 1])
    with shardline.connect(f"127.0.0.1:{listener.getsockname()[1]}") as space:
        for job in space.jobs("job", int, max_age=2, keep_going=True, until_done=True):
            with job:
                failures = job.failures
                if not space.count("ran").waiting:
                    space.out("ran")
                    space.out("held back", 1)
verdict(failures == 0, f"the job had {failures} failures")
