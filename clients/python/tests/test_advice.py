"""A node's advice to use another, and other reasons to, against scripted nodes."""

import socket
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import msgpack
import pytest

import shardline
from shardline._transport import watchdog, wire
from shardline._transport.dial import _read
from shardline._transport.link import Link


class Node:
    def __init__(self, stack):
        self.stack = stack
        self.listener = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
        self.listener.settimeout(30)
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"

    def accept(self):
        self.connection = self.stack.enter_context(self.listener.accept()[0])
        self.connection.settimeout(30)
        _read(self.connection, len(wire.PREAMBLE))
        return self.receive()

    def greet(self, cluster=1):
        hello = self.accept()
        self.send({"cluster": cluster})
        return hello

    def receive(self):
        size = wire.body_size(_read(self.connection, wire.HEADER_BYTES))
        return wire.parse(_read(self.connection, size))

    def send(self, message):
        self.connection.sendall(wire.frame(message | {"cluster_version": 5}))

    def serve(self, last_op, **keys):
        while True:
            request = self.receive()
            is_last = request["op"] == last_op
            reply = {"slot": request["slot"], "seq": request["seq"], "space": 1}
            self.send(reply | keys if is_last else reply)
            if is_last:
                return

    def grant(self, secret):
        self.serve(wire.CLAIM, claims=[(0, secret)], count=1, tuples=msgpack.packb(("job",)))

    def advise(self, other):
        self.send({"slot": 0, "seq": 0, "addrs": [other.address], "redirect": True})


@pytest.fixture(autouse=True)
def patience(monkeypatch):
    """A scripted node answers only when its test gets there."""
    monkeypatch.setattr(watchdog, "_LEAST_TIMEOUT", 60)
    monkeypatch.setattr("shardline._transport.dial._LEAST_WAIT", 60)
    monkeypatch.setattr("shardline._transport.dial._TRIAL_WAIT", 60)
    monkeypatch.setattr(watchdog, "_FIRST_PING_AFTER", 60)
    monkeypatch.setattr(watchdog, "_BUSY_PING_EVERY", 60)


@pytest.mark.parametrize("story", ["moves", "stays", "fails over"])
def test_advice_is_followed_if_it_can_be(story):
    with ThreadPoolExecutor(1) as pool, ExitStack() as stack:
        old, new = Node(stack), Node(stack)

        def run_client():
            with shardline.connect(old.address, timeout=30) as space:
                space.out("job", 1)

        client = pool.submit(run_client)
        assert old.greet()["machine"]
        if story != "fails over":
            old.serve(wire.SPACE)
        old.send({"slot": 0, "seq": 0, "addrs": [new.address], "redirect": story != "fails over"})
        if story == "fails over":
            old.listener.close()
            old.connection.shutdown(socket.SHUT_WR)
        else:
            assert new.greet(cluster=1 if story == "moves" else 2)["machine"]
        if story == "fails over":
            assert new.greet()["machine"]
        elif story == "stays":
            assert new.connection.recv(1) == b""
        (old if story == "stays" else new).serve(wire.OUT)
        client.result()


def test_the_old_node_is_left_only_once_the_new_one_has_every_claim():
    with ThreadPoolExecutor(1) as pool, ExitStack() as stack:
        old, new = Node(stack), Node(stack)

        def run_client():
            with shardline.connect(old.address, timeout=30) as space:
                jobs = [space.claim("job") for _ in range(2)]
                space.out(*(job.id for job in jobs))

        client = pool.submit(run_client)
        old.greet()
        old.grant(1)
        second = old.receive()
        old.advise(new)
        assert list(map(tuple, new.accept()["claims"])) == [(0, 1)]
        granted = {"claims": [(0, 2)], "count": 1, "tuples": msgpack.packb(("job",))}
        old.send({"slot": second["slot"], "seq": second["seq"], **granted})
        assert old.receive()["op"] == wire.OUT
        new.send({"cluster": 1})
        assert list(map(tuple, new.accept()["claims"])) == [(0, 1), (0, 2)]
        old.connection.setblocking(False)
        with pytest.raises(BlockingIOError):
            old.connection.recv(1)
        new.send({"cluster": 1})
        new.serve(wire.OUT)
        client.result()


@pytest.mark.parametrize("answers", [True, False])
def test_a_move_goes_toward_a_named_node_only_once_it_has_answered(answers, monkeypatch):
    monkeypatch.setattr("shardline._transport.engine._STAY_AT_LEAST", 0)
    monkeypatch.setattr("shardline._transport.link._ANSWER_LASTS", 60)
    tried, try_toward = threading.Event(), Link._try_toward
    monkeypatch.setattr(Link, "_try_toward", lambda *args: (try_toward(*args), tried.set()))
    with ThreadPoolExecutor(1) as pool, ExitStack() as stack:
        given, named = Node(stack), Node(stack)
        refusing = stack.enter_context(socket.socket())
        refusing.bind(("127.0.0.1", 0))
        addresses = [given.address, f"127.0.0.1:{refusing.getsockname()[1]}"]

        def run_client():
            with shardline.connect(addresses, timeout=30) as space:
                job = space.claim("job")
                space.out(job.id)

        client = pool.submit(run_client)
        given.greet()
        given.grant(1)
        given.serve(wire.OUT, move=True, toward=[named.address])
        assert given.greet()["claims"]
        assert "claims" not in named.accept()
        if answers:
            named.send({"cluster": 1})
            assert tried.wait(30)
        given.serve(wire.OUT, move=True, toward=[named.address])
        last = named if answers else given
        assert last.greet()["claims"]
        last.serve(wire.OUT)
        client.result()


def test_a_node_that_is_to_be_tried_first_is_tried_once(monkeypatch):
    monkeypatch.setattr("shardline._transport.engine._STAY_AT_LEAST", 0)
    monkeypatch.setattr("shardline._transport.dial._SEARCH_GAP", 60)
    with ThreadPoolExecutor(1) as pool, ExitStack() as stack:
        given, named, other = Node(stack), Node(stack), Node(stack)
        refusing = stack.enter_context(socket.socket())
        refusing.bind(("127.0.0.1", 0))
        addresses = [given.address, f"127.0.0.1:{refusing.getsockname()[1]}"]

        def run_client():
            with shardline.connect(addresses, timeout=30) as space:
                space.out("job", 1)

        client = pool.submit(run_client)
        for node, toward in (given, named), (named, other), (other, named):
            node.greet()
            node.serve(wire.OUT, move=True, try_first=True, toward=[toward.address])
        given.greet()
        given.serve(wire.OUT)
        client.result()


def test_a_stray_node_that_serves_nothing_does_not_bind_the_client():
    with ThreadPoolExecutor(1) as pool, ExitStack() as stack:
        node = Node(stack)
        client = pool.submit(lambda: shardline.connect(node.address, timeout=30).close())
        node.greet(cluster=1)
        node.receive()
        node.connection.close()
        node.greet(cluster=2)
        node.serve(wire.SPACE)
        client.result()


def test_a_client_reconnects_while_no_thread_can_start(behind_proxy, proxy, monkeypatch):
    def refuse(_):
        raise RuntimeError("can't start new thread")

    def only_for_the_proxy(thread):
        (refuse if thread.name.startswith("shardline") else start)(thread)

    start = threading.Thread.start
    monkeypatch.setattr(threading.Thread, "start", only_for_the_proxy)
    proxy.cut()
    behind_proxy.out("job", 1, timeout=30)
    assert behind_proxy.count("job", int).waiting == 1
