"""Shared by the cases that speak the binary protocol themselves, or HTTPS with a token."""

import socket, ssl, struct
import msgpack
from tlslib import *

pack = msgpack.packb


def token_of(connection_file):
    return json.loads(Path(connection_file).read_text())["token"]


def https(c, connection_file, method, path, body=None, node=0, wait=20):
    h = Http(c.addrs[node], wait)
    h.c = http.client.HTTPSConnection(
        h.addr, timeout=wait, context=ssl._create_unverified_context()
    )
    return h.call(method, path, body, {"Authorization": "Bearer " + token_of(connection_file)})


def connect(addr, tls=False, wait=20):
    host, port = addr.split(":")
    s = socket.create_connection((host, int(port)), timeout=wait)
    return ssl._create_unverified_context().wrap_socket(s) if tls else s


class Wire:
    def __init__(self, addr, connection_file=None, wait=20, **hello):
        self.s = connect(addr, bool(connection_file), wait)
        self.f, self.seq = self.s.makefile("rb"), 0
        self.s.sendall(b"\x00SLC")
        if connection_file:
            hello["token"] = token_of(connection_file)
        self.send(**{"version": 1, "client": int.from_bytes(os.urandom(8), "big") | 1, **hello})
        self.welcome = self.receive()

    def send(self, **frame):
        body = pack(frame)
        self.s.sendall(struct.pack(">I", len(body)) + body)

    def receive(self):
        head = self.f.read(4)
        return (
            msgpack.unpackb(self.f.read(struct.unpack(">I", head)[0]), unicode_errors="replace")
            if head
            else None
        )

    def call(self, **frame):
        """Runs one request to its final reply, and accepts any offers."""
        self.seq += 1
        frame = {"slot": 0, "seq": self.seq, "stamp": self.welcome["stamp"], **frame}
        self.send(**frame)
        while reply := self.receive():
            if "offer" in reply:
                self.send(**{**frame, "attempt": reply["offer"]})
            elif reply["seq"] == frame["seq"] and not reply.get("move") or "code" in reply:
                return reply

    def space(self, name):
        return self.call(op=2, name=name).get("space")

    def close(self):
        self.f.close()
        self.s.close()
