"""TLS and tokens, for the library and for HTTP."""

import contextlib
import inspect
import json
import linecache
import pickle
import selectors
import socket
import ssl
import subprocess
import sys
import threading
import time
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from importlib import import_module
from types import SimpleNamespace

import pytest

import shardline
import shardline.aio
from shardline._transport import dial, engine
from shardline._transport.call import Patience
from support import eventually


@pytest.fixture(scope="module")
def secured(program, tmp_path_factory):
    """A node's address, and the folder of its connection files."""
    folder = tmp_path_factory.mktemp("secured")
    for name in "ours", "theirs":
        subprocess.run([program, "credentials", "create", folder / name], check=True)
    command = [program, "dev", "--nodes=1", "--shards=4", "--port=0", f"--data={folder}/data"]
    command.append(f"--credentials={folder}/ours/node.json")
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as dev:
        try:
            yield dev.stdout.readline().split()[1], folder / "ours"
        finally:
            dev.terminate()


def test_large_and_concurrent_requests_cross_tls(secured):
    def round_trip(i):
        rows = [("blob", i, bytes([n]) * 900_000) for n in range(8)]
        space.out_many(rows)
        return [space.take("blob", i, bytes) for _ in rows] == rows

    address, folder = secured
    space = shardline.connect(address, credentials=folder / "worker.json")
    with space, ThreadPoolExecutor() as pool:
        assert all(pool.map(round_trip, range(4)))
        with pytest.raises(shardline.Forbidden):
            space.drop_space("default")


def test_a_later_connection_resumes_the_handshake_whatever_came_between(secured):
    address, folder = secured
    dialer = dial.Dialer(dial.find_target(address, None, folder / "worker.json"))
    for is_later in False, True:
        with dialer.open(address, {"version": 1, "client": 1})[0] as sock:
            assert sock.session_reused == is_later
            socket.socket.shutdown(sock, socket.SHUT_RD)  # as if the node had died
            assert not sock.recv(1)
        with socket.create_server(("127.0.0.1", 0)) as silent, pytest.raises(TimeoutError):
            dialer.open(f"127.0.0.1:{silent.getsockname()[1]}", {})


def test_a_client_keeps_its_place_at_a_node_that_shows_signs_of_life(secured):
    def relay(source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)

    def crowded_node():
        host, port = address.split(":")
        with door.accept()[0] as client, socket.create_connection((host, int(port))) as node:
            upward = pool.submit(relay, client, node)
            client.sendall(node.recv(1))
            time.sleep(1.5)
            relay(node, client)
            upward.result()

    address, folder = secured
    dialer = dial.Dialer(dial.find_target(address, None, folder / "worker.json"))
    with socket.create_server(("127.0.0.1", 0)) as door, ThreadPoolExecutor() as pool:
        pool.submit(crowded_node)
        sock, welcome = dialer.open(
            f"127.0.0.1:{door.getsockname()[1]}", {"version": 1, "client": 1}
        )
        sock.close()
    assert welcome["client"]


@pytest.mark.parametrize("words", [b"\x16", b"SSH-2.0", b""])
def test_connect_outlasts_a_crowded_node_and_nothing_else(secured, words, monkeypatch):
    class Selector(selectors.DefaultSelector):
        def select(self, timeout):
            listening.set()
            return super().select(timeout)

    def turn_away():
        is_crowded = True
        with contextlib.suppress(OSError), door:
            while is_crowded:
                with door.accept()[0] as client:
                    client.recv(65536)
                    listening.wait(30)  # The client misses a sign that comes before it waits.
                    listening.clear()
                    is_crowded = time.monotonic() < crowded_until
                    if not is_crowded:
                        file.write_text(json.dumps({**saved, "addrs": [address]}))
                    client.sendall(words)

    address, folder = secured
    listening, module = threading.Event(), SimpleNamespace(**vars(selectors))
    module.DefaultSelector = Selector
    monkeypatch.setattr(dial, "selectors", module)
    for connect in shardline.connect, shardline.aio.connect:
        assert isinstance(connect.__kwdefaults__["timeout"], Patience)
    saved, file = json.loads((folder / "worker.json").read_text()), folder / "crowded.json"
    crowded_until = time.monotonic() + 6
    with socket.create_server(("127.0.0.1", 0)) as door, ThreadPoolExecutor() as pool:
        door.settimeout(30 if words == b"\x16" else 2.5)
        file.write_text(json.dumps({**saved, "addrs": [f"127.0.0.1:{door.getsockname()[1]}"]}))
        pool.submit(turn_away)
        if words == b"\x16":
            shardline.connect(credentials=file, timeout=Patience(5)).close()
        else:
            with pytest.raises(shardline.Unavailable):
                shardline.connect(credentials=file, timeout=Patience(0.5))


def test_load_and_table_use_the_connections_credentials(secured):
    address, folder = secured
    with shardline.connect(address, credentials=folder / "worker.json") as space:
        loaded = space.load([(1, "CCO")], "secured")
        assert space.table(*loaded.pattern)["field2"].to_pylist() == ["CCO"]


FORK_WHILE_CONNECTING = """
import os, signal, sys, threading, shardline

def use():
    with shardline.connect(sys.argv[1], credentials=sys.argv[2]) as space:
        space.try_read("nothing")

def keep_connecting():
    while True:
        use()

use()
for _ in range(2):
    threading.Thread(target=keep_connecting, daemon=True).start()
for _ in range(400):
    if os.fork() == 0:
        signal.alarm(60)
        use()
        os._exit(0)
    assert os.wait()[1] == 0, "a child hung"
os._exit(0)
"""


def test_a_child_that_is_forked_while_other_threads_connect_can_connect(secured):
    address, folder = secured
    program = [sys.executable, "-c", FORK_WHILE_CONNECTING, address, folder / "worker.json"]
    subprocess.run(program, check=True)


def test_wrong_credentials_are_refused_with_the_cause(secured):
    address, folder = secured
    with pytest.raises(shardline.Unauthorized, match="token"):
        shardline.connect(address, credentials=folder / "worker.json", token="wrong")
    with pytest.raises(shardline.Unauthorized, match="connection file"):
        shardline.connect(address, credentials=folder / "../theirs/worker.json")
    with pytest.raises(shardline.ShardlineError, match=r"TLS|connection file"):
        shardline.connect(address, timeout=1)


@pytest.fixture
def rotating(secured, program, tmp_path):
    """A node's address, a connection file, and a function that replaces that file's token."""
    address, folder = secured
    file, names = tmp_path / "worker.json", []

    def manage(*args):
        as_admin = f"--addr={address}", f"--credentials={folder}/admin.json"
        subprocess.run([program, "token", *args, *as_admin], check=True)

    def rotate():
        names.append(f"{tmp_path.name}-{len(names)}")
        manage("create", names[-1], f"--out={tmp_path}/new.json")
        (tmp_path / "new.json").replace(file)
        if len(names) > 1:
            manage("revoke", names[-2])

    rotate()
    return address, file, rotate


def test_every_request_runs_once_while_tokens_rotate(rotating):
    address, file, rotate = rotating
    passed, is_over = [0] * 8, False

    def pass_items(pair):
        while not is_over:
            space.out(f"item{pair}", passed[pair])
            assert space.take(f"item{pair}", int)[1] == passed[pair]
            passed[pair] += 1
        assert space.try_take(f"item{pair}", int) is None

    with shardline.connect(address, credentials=file) as space, ThreadPoolExecutor(9) as pool:
        blocked = pool.submit(space.take, "last")
        loops = [pool.submit(pass_items, pair) for pair in range(8)]
        try:
            for _ in range(3):
                rotate()
                goal = sum(passed) + 200
                eventually(lambda goal=goal: sum(passed) > goal or any(f.done() for f in loops))
        finally:
            is_over = True
            space.out("last")
        assert [each.result() for each in (blocked, *loops)] == [("last",), *[None] * 8]


def test_requests_whose_replies_were_lost_run_once_under_the_next_token(
    rotating, secured, monkeypatch
):
    address, file, rotate = rotating
    operator = shardline.connect(address, credentials=secured[1] / "admin.json")
    answered, streams = engine.Engine._answered, []

    def lose_on_the_first_connection(self, call, reply):
        if self.stream not in streams:
            answered(self, call, reply)

    def waiting():
        return [operator.count(name, int).waiting for name in ("written", "taken")]

    with operator, shardline.connect(address, credentials=file) as space:
        space.out_many([("taken", 1), ("taken", 2)])
        streams.append(space._client.link()._engine.stream)
        monkeypatch.setattr(engine.Engine, "_answered", lose_on_the_first_connection)
        with ThreadPoolExecutor() as pool:
            calls = pool.submit(space.out, "written", 1), pool.submit(space.take, "taken", int)
            eventually(lambda: waiting() == [1, 1])
            rotate()
            assert [each.result() for each in calls] == [None, ("taken", 1)]
        assert waiting() == [1, 1]


def test_a_worker_and_its_children_outlive_their_token(rotating):
    address, file, rotate = rotating

    def relay(job):
        job.put(b"before")
        with shardline.connect(address, credentials=file) as own:
            own.out("begun", job.tuple[1])
            job.out("relayed", own.take("baton", int)[1])
        job.put(b"after")

    with shardline.connect(address, credentials=file) as space, ThreadPoolExecutor() as pool:
        space.out_many([("leg", 1), ("leg", 2)])
        worker = pool.submit(space.work, relay, "leg", int, until_done=True)
        for leg in 1, 2:
            space.take("begun", int, timeout=120)
            rotate()
            space.out("baton", leg)
        worker.result()
        assert sorted(space.scan("relayed", int)) == [("relayed", 1), ("relayed", 2)]
        assert space.try_take("begun", int) is None


def test_a_revoked_token_stops_working_in_the_library_and_over_http(secured, program, tmp_path):
    address, folder = secured
    file = tmp_path / "reader.json"

    def manage(*args):
        as_admin = f"--addr={address}", f"--credentials={folder}/admin.json"
        subprocess.run([program, "token", *args, *as_admin], check=True)

    def http_status(operation, token):
        request = urllib.request.Request(
            f"https://{address}/v1/spaces/default/{operation}",
            data=b'{"pattern": ["job"], "id": "look"}',
            headers={"Authorization": f"Bearer {token}"},
        )
        try:
            with urllib.request.urlopen(request, context=trust) as response:
                return response.status
        except urllib.error.HTTPError as error:
            return error.code

    manage("create", "reader", "--role=read-only", f"--out={file}")
    saved = json.loads(file.read_text())
    trust = ssl.create_default_context(cadata=saved["ca"])
    with shardline.connect(address, credentials=file) as space, ThreadPoolExecutor() as pool:
        blocked = pool.submit(space.read, "never")
        assert {http_status("rdp", saved["token"]) for _ in range(8)} == {200}
        assert http_status("inp", saved["token"]) == 403
        assert http_status("rdp", "wrong") == 401
        manage("revoke", "reader")
        assert isinstance(blocked.exception(30), shardline.Unauthorized)
    eventually(lambda: {http_status("rdp", saved["token"]) for _ in range(8)} == {401})


@pytest.mark.parametrize(("code", "reason"), [(9, "is not yet valid"), (10, "has expired")])
def test_a_certificate_outside_its_dates_is_an_outage_for_a_client_that_has_connected(
    secured, code, reason
):
    def refuse(*_args, **_options):
        error = ssl.SSLCertVerificationError(f"certificate {reason}")
        error.verify_code, error.verify_message = code, f"certificate {reason}"
        raise error

    address, folder = secured
    target = dial.find_target(address, None, folder / "worker.json")
    new, used = dial.Dialer(target), dial.Dialer(target)
    hello = {"version": 1, "client": 1}
    used.open(address, hello)[0].close()
    for dialer, outcome in (new, shardline.Unauthorized), (used, OSError):
        dialer._tls.wrap_socket = refuse
        with pytest.raises(outcome, match=reason):
            dialer.open(address, hello)


def test_a_limited_token_sees_only_its_own_spaces_history(secured, program, tmp_path):
    address, folder = secured
    admin, limited = folder / "admin.json", tmp_path / "chemists.json"
    create = [program, "token", "create", "chemists", "--space=chemists"]
    with shardline.connect(address, credentials=admin) as owner:
        for name in "chemists", "rivals":
            owner.create_space(name)
            owner.space(name).out("job", name)
        owner.space("rivals").work(lambda job: None, "job", str, record=True, until_done=True)
    as_admin = f"--addr={address}", f"--credentials={admin}"
    subprocess.run([*create, f"--out={limited}", *as_admin], check=True)
    with shardline.connect(address, credentials=limited, space="chemists") as space:
        space.work(lambda job: None, "job", str, record=True, until_done=True)
        assert [each.tuple for each in space.history("job", str)] == [("job", "chemists")]
        for slowest in None, 1:
            with pytest.raises(shardline.Forbidden):
                space.space("rivals").history("job", str, slowest=slowest)


def test_no_call_or_outcome_holds_a_token(secured):
    address, folder = secured
    token = json.loads((folder / "worker.json").read_text())["token"]
    cell = f"TOKEN, KEY = {token!r}, 'secret'\ndef fit(space):\n    return space\n"
    linecache.cache["<cell>"] = len(cell), None, cell.splitlines(keepends=True), "<cell>"
    exec(compile(cell, "<cell>", "exec"), notebook := {})
    config = {"token": token, "radius": 2}

    def fail():
        raise ValueError(space, 2)

    space = shardline.connect(address, credentials=folder / "worker.json")
    with space, space.executor("fit", processes=1) as executor:
        returned = executor.submit(notebook["fit"], space).result()
        raised, radius = executor.submit(fail).exception().args
        with pytest.raises(shardline.Invalid, match="'config' has the client's token"):
            executor.submit(lambda: config["radius"])
        stored = repr([*returned.scan(str, bytes), *raised.scan(str, int, int, bytes)])
        executor.clear()
    assert radius == 2
    assert "return space" in stored
    assert token not in stored
    assert "secret" not in stored


@pytest.mark.parametrize(
    "call",
    [
        "lambda: len(TOKEN),",
        "lambda: [each in {TOKEN, 'b'} for each in 'ab'],",
        "len, bTOKEN",
        "len, bytearray(bTOKEN)",
        "len, bytes(100_000) + bTOKEN",
        "len, __import__('numpy').array([bTOKEN])",
        "len, __import__('numpy').array([bTOKEN] * 10_000)",
    ],
)
def test_a_call_is_refused_however_it_holds_the_token(secured, call):
    address, folder = secured
    token = json.loads((folder / "worker.json").read_text())["token"]
    space = shardline.connect(address, credentials=folder / "worker.json")
    with space, pytest.raises(shardline.Invalid, match="has the client's token"):
        space.executor().submit(*eval(call.replace("TOKEN", repr(token)), {}))


def test_a_module_is_sent_without_the_parts_that_hold_the_token(secured, tmp_path, monkeypatch):
    address, folder = secured
    token = json.loads((folder / "worker.json").read_text())["token"]
    text = f"RAW, RADIUS = b{token!r}, 2\ndef connect(): return {token!r}"
    (tmp_path / "token_helpers.py").write_text(text)
    monkeypatch.syspath_prepend(tmp_path)
    helpers = import_module("token_helpers")
    space = shardline.connect(address, credentials=folder / "worker.json")
    with space, space.executor(processes=1) as executor:
        assert executor.submit(lambda: helpers.RADIUS).result() == 2
        (tmp_path / "token_helpers.py").unlink()  # The child has only what it was sent.
        assert type(executor.submit(lambda: inspect.getsource(helpers)).exception()) is OSError
        with pytest.raises(shardline.Invalid, match="has the client's token"):
            executor.submit(lambda: helpers.RAW.decode())
        with pytest.raises(shardline.Invalid, match=r"token_helpers\.connect"):
            executor.submit(lambda: helpers.connect()).result()


def test_an_outcome_is_refused_however_it_holds_the_token(secured):
    address, folder = secured
    token = json.loads((folder / "worker.json").read_text())["token"]

    def fail(space):
        raise ValueError(space._client.target.token)

    space = shardline.connect(address, credentials=folder / "worker.json")
    with space, space.executor("leak", processes=1) as executor:
        for leak in pickle.dumps, lambda each: pickle.dumps(each) + bytes(1 << 16), fail:
            with pytest.raises(shardline.Invalid, match="has the client's token"):
                executor.submit(leak, space).result()
        space.eval("leaked", lambda: pickle.dumps(space))
        space.wait("shardline.call", str, int, bytes, bytes, allow_parked=True)
        parked = list(space.parked("shardline.call", str, int, bytes, bytes))
        assert "has the client's token" in parked[0].error
        assert token not in repr(
            [parked, *space.scan(str, bytes), *space.scan(str, int, int, bytes)]
        )
        executor.clear()
