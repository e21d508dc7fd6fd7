"""After a reconnection, every request that is sent again gets its recorded answer. Here one client
has 80 finishes that each claimed a next job of 1 MB, loses its connection before it reads the
replies, and sends them again, as the protocol says, to a node with no replica of the shard. With
the argument `control`, it sends them again 50 ms apart."""

import socket
import struct
import sys
import threading
import time

import msgpack
from harness.cluster import INT, STRING, Cluster, say, verdict

SLOTS, CONTROL = 80, "control" in sys.argv
PATTERN = msgpack.packb(["job", [1], [3]])


def frame(**keys):
    body = msgpack.packb(keys)
    return struct.pack(">I", len(body)) + body


class Wire:
    def __init__(self, addr):
        host, port = addr.split(":")
        self.s = socket.create_connection((host, int(port)), timeout=20)
        self.f = self.s.makefile("rb")
        self.s.sendall(b"\x00SLC" + frame(version=1, client=12345))
        self.stamp = self.read()["stamp"]

    def read(self):
        return msgpack.unpackb(self.f.read(struct.unpack(">I", self.f.read(4))[0]))

    def call(self, **keys):
        self.s.sendall(frame(**keys))
        return self.read()

    def close(self):
        self.f.close()
        self.s.close()


with Cluster(nodes=4, shards=1) as c:
    h, w = c.http(0), Wire(c.addrs[0])
    common = {
        "space": w.call(op=2, slot=0, seq=1, name="default")["space"],
        "stamp": w.stamp,
        "pattern": PATTERN,
        "lease": {"ms": 600_000},
    }
    h.must("out", tuples=[["job", n, ""] for n in range(SLOTS)])
    for n in range(SLOTS):
        h.must("out", tuple=["job", n, "x" * 1_000_000])
    claims = [w.call(op=9, slot=slot, seq=2, **common)["claims"][0] for slot in range(SLOTS)]
    finishes = [
        frame(op=10, slot=slot, seq=3, claim=claims[slot], **common) for slot in range(SLOTS)
    ]
    w.s.sendall(b"".join(finishes))
    while h.must("count", pattern=["job", INT, STRING])["waiting"]:
        time.sleep(0.05)
    w.close()

    stranger = min(c.procs, key=lambda i: c.metric(i, "shardline_replicas"))
    w, slots, elections, end = Wire(c.addrs[stranger]), set(), c.elections(), time.time() + 30

    def send():
        for part in finishes if CONTROL else [b"".join(finishes)]:
            w.s.sendall(part)
            time.sleep(0.05)

    threading.Thread(target=send, daemon=True).start()
    try:
        while len(slots) < SLOTS and time.time() < end:
            if (reply := w.read()).get("count") == 1:
                slots.add(reply["slot"])
    except (OSError, struct.error):
        pass
    logs = "".join(map(c.log, c.procs))
    say(
        logs.count("over the limit"),
        "messages dropped as too large;",
        logs.count("this node is slow"),
        "nodes found slow;",
        c.elections() - elections,
        "elections",
    )
    verdict(
        len(slots) == SLOTS,
        f"{len(slots)} of {SLOTS} finishes that were sent again were answered within 30 s",
    )
