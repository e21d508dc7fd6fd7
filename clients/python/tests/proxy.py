"""A TCP proxy that understands frames, so that a test can lose exactly the one it wants."""

import queue
import socket
import threading
from contextlib import suppress
from functools import partial

import msgpack

from shardline._transport import wire


class Proxy:
    def __init__(self, upstream):
        host, port = upstream.split(":")
        self._upstream = host, int(port)
        self._listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self._listener.getsockname()[1]}"
        self._sockets = []
        self.connections = 0
        self.requests = queue.Queue()
        # Called with each reply. It may block, and returns whether to deliver it.
        self.on_reply = lambda reply: True
        # Called with each request. It returns None to pass that on, or else the keys of a reply
        # to give in the node's place, which are none if the request is to be lost.
        self.answer = lambda request: None
        # Keys to leave out of a welcome. With "addrs", advice is dropped too.
        # The client would use either to go round the proxy.
        self.hidden = {"addrs"}
        self.may_connect = lambda: True
        threading.Thread(target=self._accept, daemon=True).start()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        with suppress(OSError):
            self._listener.shutdown(socket.SHUT_RDWR)
        self._listener.close()
        self.cut()

    def cut(self):
        sockets, self._sockets = self._sockets, []
        for sock in sockets:
            with suppress(OSError):
                sock.shutdown(socket.SHUT_RDWR)

    def await_request(self, op):
        while (request := self.requests.get(timeout=30)).get("op") != op:
            pass
        return request

    def await_pings(self, count):
        """Return once the client has been waiting, with nothing else to send, for a while."""
        while not self.requests.empty():
            self.requests.get()
        for _ in range(count):
            self.await_request(wire.PING)

    def _accept(self):
        with suppress(OSError):
            while True:
                client, _ = self._listener.accept()
                if not self.may_connect():
                    client.close()
                    continue
                # A cut in the middle of this must not end the proxy.
                with suppress(OSError):
                    self._connect(client)

    def _connect(self, client):
        node = socket.create_connection(self._upstream)
        self.connections += 1
        for sock in client, node:
            sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._sockets += client, node
        node.sendall(client.recv(len(wire.PREAMBLE), socket.MSG_WAITALL))
        pass_request = partial(self._pass_request, client)
        for way in (client, node, pass_request), (node, client, self._pass_reply):
            threading.Thread(target=self._pump, args=way, daemon=True).start()

    def _pass_request(self, client, request):
        self.requests.put(request)
        reply = self.answer(request)
        if reply:
            client.sendall(wire.frame({"slot": request["slot"], "seq": request["seq"], **reply}))
        return reply is None

    def _pass_reply(self, reply):
        if "version" in reply:
            for key in self.hidden:
                reply.pop(key, None)
            return True
        if "addrs" in reply and "addrs" in self.hidden:
            return False
        return self.on_reply(reply)

    @staticmethod
    def _pump(source, sink, passes):
        with suppress(OSError, ValueError), source.makefile("rb") as frames:
            while header := frames.read(4):
                message = msgpack.unpackb(frames.read(int.from_bytes(header, "big")))
                if passes(message):
                    sink.sendall(wire.frame(message))
        # Closing ends no connection of which a forked child has a copy.
        for sock in source, sink:
            with suppress(OSError):
                sock.shutdown(socket.SHUT_RDWR)
        source.close()
