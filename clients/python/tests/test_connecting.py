import asyncio
import gc
import json
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest

import shardline
from proxy import Proxy
from shardline._transport import wire
from shardline._transport.dial import Dialer, find_target
from support import eventually


def test_arguments_come_before_the_environment_and_that_before_the_file(monkeypatch, tmp_path):
    file = tmp_path / "connection.json"
    file.write_text('{"addrs": ["file:1"], "token": "file"}')
    monkeypatch.delenv("SHARDLINE_ADDR", raising=False)
    monkeypatch.delenv("SHARDLINE_TOKEN", raising=False)
    monkeypatch.setenv("SHARDLINE_CREDENTIALS", str(file))
    assert find_target(None, None, None) == (("file:1",), "file", "", str(file), str(file))
    monkeypatch.setenv("SHARDLINE_ADDR", "a:1, [::1]:2")
    monkeypatch.setenv("SHARDLINE_TOKEN", "env")
    assert find_target(None, None, None) == (("a:1", "[::1]:2"), "env", "", "", "")
    assert find_target(["b:1"], "given", None) == (("b:1",), "given", "", "", "")


def test_bad_settings_are_refused_before_connecting(tmp_path):
    for address in "localhost", "http://localhost:1", "localhost:99999":
        with pytest.raises(shardline.Invalid, match="host:port"):
            find_target(address, None, None)
    with pytest.raises(shardline.Invalid, match="connection file"):
        find_target(None, None, tmp_path / "missing.json")


def test_a_token_is_never_sent_in_the_clear():
    with socket.create_server(("127.0.0.1", 0)) as listener, ThreadPoolExecutor() as pool:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
        pool.submit(shardline.connect, address, token="secret", timeout=1)
        with listener.accept()[0] as connection:
            hello = connection.recv(4096)
    assert b"client" in hello
    assert b"secret" not in hello


@pytest.mark.parametrize("gateway_up", [True, False])
def test_a_redirect_is_followed_if_it_can_be(gateway_up):
    def greet(listener, welcome):
        with listener.accept()[0] as connection:
            connection.recv(4096)
            connection.sendall(wire.frame(welcome | {"cluster_version": 5}))

    def address(listener):
        return f"127.0.0.1:{listener.getsockname()[1]}"

    with (
        socket.create_server(("127.0.0.1", 0)) as given,
        socket.socket() as gateway,
        ThreadPoolExecutor(1) as pool,
    ):
        gateway.bind(("127.0.0.1", 0))
        redirect = {"cluster": 1, "redirect": True, "addrs": [address(gateway)]}
        pool.submit(greet, given, redirect)
        if gateway_up:
            gateway.listen()
            pool.submit(greet, gateway, {"cluster": 1})
        else:
            pool.submit(greet, given, redirect)
        sock, _ = Dialer(find_target(address(given), None, None)).open(address(given), {})
        with sock:
            assert sock.getpeername() == (gateway if gateway_up else given).getsockname()


def test_an_unreachable_node_is_named():
    with socket.socket() as not_listening:
        not_listening.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{not_listening.getsockname()[1]}"
        with pytest.raises(shardline.Unavailable, match=address):
            shardline.connect(address, timeout=1)


def test_a_missing_space_is_reported_by_connect(shardline_cluster):
    with pytest.raises(shardline.NoSpace):
        shardline_cluster.connect("missing")


def test_close_wakes_blocked_callers_and_hands_jobs_back(space, proxy, behind_proxy):
    space.out("job", 1)
    behind_proxy.claim("job", int)
    with ThreadPoolExecutor() as pool:
        blocked = pool.submit(behind_proxy.take, "never", int)
        proxy.await_request(wire.IN)
        behind_proxy.close()
        assert isinstance(blocked.exception(), shardline.Closed)
    with pytest.raises(shardline.Closed):
        behind_proxy.out("job", 2)
    assert space.claim("job", int, timeout=5).failures == 0


def test_a_forgotten_client_leaves_no_thread(shardline_cluster):
    before = set(threading.enumerate())
    shardline_cluster.connect()
    gc.collect()
    eventually(lambda: set(threading.enumerate()) <= before)


def test_a_node_that_is_slow_to_greet_is_given_longer_each_time():
    with socket.create_server(("127.0.0.1", 0)) as listener, ThreadPoolExecutor() as pool:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
        dialer = Dialer(find_target(address, None, None))
        for _ in range(2):
            with pytest.raises(TimeoutError):
                dialer.open(address, {})
            listener.accept()[0].close()
        opening = pool.submit(dialer.open, address, {})
        with listener.accept()[0] as connection:
            time.sleep(0.6)  # too long for a first try
            connection.sendall(wire.frame({"cluster": 7, "cluster_version": 5}))
            sock, welcome = opening.result()
    sock.close()
    assert welcome == {"cluster": 7, "cluster_version": 5}


def test_the_space_comes_from_the_environment(shardline_cluster, space, monkeypatch):
    async def name_under_asyncio():
        async with await shardline.aio.connect(shardline_cluster.nodes) as opened:
            return opened.name

    monkeypatch.setenv("SHARDLINE_SPACE", space.name)
    space.out("receptor", "kinase")
    with shardline.connect(shardline_cluster.nodes) as opened:
        assert opened.try_read("receptor", str) == ("receptor", "kinase")
    assert asyncio.run(name_under_asyncio()) == space.name
    with shardline.connect(shardline_cluster.nodes, space="default") as opened:
        assert opened.name == "default"


def test_a_client_follows_its_connection_file_to_other_hosts(space, proxy, tmp_path, monkeypatch):
    monkeypatch.delenv("SHARDLINE_ADDR", raising=False)
    file = tmp_path / "connection.json"
    with Proxy(space._client.target.addresses[0]) as first_host:
        file.write_text(json.dumps({"addrs": [first_host.address]}))
        own = shardline.connect(credentials=file, space=space.name)
    with own:
        file.write_text('{"addrs": [')
        with pytest.raises((shardline.Timeout, shardline.Unavailable)):
            own.count("job", int, timeout=0.3)
        file.write_text(json.dumps({"addrs": [proxy.address]}))
        assert own.count("job", int, timeout=30) == (0, 0, 0)


def test_a_python_that_was_built_against_old_headers_connects(shardline_cluster, monkeypatch):
    monkeypatch.delattr(socket, "TCP_NOTSENT_LOWAT", raising=False)
    with shardline.connect(shardline_cluster.nodes) as opened:
        assert opened.status()["nodes"]


def test_a_cluster_of_an_old_version_is_refused_at_once(proxy):
    proxy.hidden.add("cluster_version")
    with pytest.raises(shardline.VersionMismatch, match=r"has version 1.*upgrade every node"):
        shardline.connect(proxy.address, timeout=None)


def test_a_frozen_zone_costs_one_time_out(shardline_cluster, monkeypatch):
    monkeypatch.setattr("shardline._transport.scout._LAST_WAIT", 20)
    with ExitStack() as stack:
        frozen = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(7)]
        addresses = [f"127.0.0.1:{each.getsockname()[1]}" for each in frozen]
        addresses += shardline_cluster.addresses.split(",")
        monkeypatch.setattr(Dialer, "candidates", lambda _: list(addresses))
        shardline.connect(addresses, timeout=30).close()
