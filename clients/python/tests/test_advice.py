"""A node's advice to use another, against scripted nodes."""

import socket
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest

import shardline
from shardline import _wire
from shardline._dial import _read


class Node:
    def __init__(self, stack):
        self.stack = stack
        self.listener = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
        self.listener.settimeout(30)
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"

    def greet(self, cluster=1):
        self.connection = self.stack.enter_context(self.listener.accept()[0])
        self.connection.settimeout(30)
        _read(self.connection, len(_wire.PREAMBLE))
        hello = self.receive()
        self.send({"cluster": cluster})
        return hello

    def receive(self):
        size = _wire.body_size(_read(self.connection, _wire.HEADER_BYTES))
        return _wire.parse(_read(self.connection, size))

    def send(self, message):
        self.connection.sendall(_wire.frame(message))

    def serve_one_out(self):
        while True:
            request = self.receive()
            self.send({"slot": request["slot"], "seq": request["seq"], "space": 1})
            if request["op"] == _wire.OUT:
                return


@pytest.mark.parametrize("story", ["moves", "stays", "fails over"])
def test_advice_is_followed_if_it_can_be(story):
    with ThreadPoolExecutor(1) as pool, ExitStack() as stack:
        old, new = Node(stack), Node(stack)

        def run_client():
            with shardline.connect(old.address, timeout=30) as space:
                space.out("job", 1)

        client = pool.submit(run_client)
        assert old.greet()["machine"]
        old.send({"slot": 0, "seq": 0, "addrs": [new.address], "redirect": story != "fails over"})
        if story == "fails over":
            old.listener.close()
            old.connection.shutdown(socket.SHUT_WR)
        else:
            assert "machine" not in new.greet(cluster=1 if story == "moves" else 2)
            assert new.connection.recv(1) == b""
        if story != "stays":
            assert new.greet()["machine"]
        (old if story == "stays" else new).serve_one_out()
        client.result()
