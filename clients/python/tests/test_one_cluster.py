"""A client's copies in other processes, and the programs that it runs, keep to its cluster."""

import json
import multiprocessing
import os
import select
import socket
import subprocess
import sys
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack

import pytest

import shardline
from proxy import Proxy
from shardline._files import program as _program
from shardline._transport import dial, link
from shardline._transport.addresses import AddressBook
from support import eventually


def write(space):
    space.out("result", 1, timeout=30)


def in_a_fork(space):
    def send_refusal():
        try:
            write(space)
            refusals.put(None)
        except shardline.ShardlineError as error:
            refusals.put(str(error))

    context = multiprocessing.get_context("fork")
    refusals = context.SimpleQueue()
    child = context.Process(target=send_refusal)
    child.start()
    child.join()
    if refusal := refusals.get():
        raise shardline.Invalid(refusal)


def in_a_pool(space):
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
        pool.submit(write, space).result()


def load(space):
    space.load([(1,)], "result", timeout=30)


def table(space):
    space.table("result", int, timeout=30)


@pytest.mark.parametrize("call", [in_a_fork, in_a_pool, load, table])
def test_another_cluster_at_the_same_address_is_refused(shardline_cluster, call):
    with (
        shardline.testing.cluster() as first,
        Proxy(first.nodes[0]) as proxy,
        shardline.connect(proxy.address) as space,
    ):
        call(space)
        proxy._upstream = dial._split(shardline_cluster.nodes[0])
        with pytest.raises(shardline.Invalid, match="began with"):
            call(space)


def test_a_script_keeps_to_the_cluster_of_its_worker(shardline_cluster, space, monkeypatch):
    own, address = space._client.cluster, shardline_cluster.nodes[0]
    for inherited in f"{own:x}@{address}", f"{own ^ 2:x}@elsewhere:1":
        monkeypatch.setenv("SHARDLINE_CLUSTER", inherited)
        shardline.connect(address).close()
    monkeypatch.setenv("SHARDLINE_CLUSTER", f"{own ^ 2:x}@elsewhere:1,{address}")
    with pytest.raises(shardline.Invalid, match="began with"):
        shardline.connect(address)


@pytest.mark.parametrize("call", [in_a_fork, in_a_pool, load, table])
def test_copies_know_the_addresses_that_the_client_has_learned(shardline_cluster, space, call):
    with Proxy(shardline_cluster.nodes[0]) as proxy:
        proxy.hidden = set()
        client = shardline.connect(proxy.address, space=space.name)
    with client:
        call(client)


def test_a_fork_hears_of_addresses_that_were_learned_after_it_was_made():
    def look():
        learned.wait()
        sys.exit(dial.Dialer(target, 1, book).addresses != ["old:1", "new:1"])

    context, target = multiprocessing.get_context("fork"), dial.Target(("old:1",), "", "")
    learned, book = context.Event(), AddressBook()
    (child := context.Process(target=look)).start()
    dial.Dialer(target, 1, book).learn(["new:1"])
    learned.set()
    child.join()
    assert child.exitcode == 0


def test_the_program_dials_no_learned_address_while_the_given_one_serves(shardline_cluster, space):
    with ExitStack() as stack:
        hidden = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(8)]
        client = stack.enter_context(
            shardline.connect(shardline_cluster.nodes[0], space=space.name)
        )
        client._client.book.write([f"127.0.0.1:{each.getsockname()[1]}" for each in hidden])
        for _ in range(3):
            client.table("nothing", int)
        assert select.select(hidden, [], [], 0)[0] == []


def test_the_program_follows_the_connection_file(shardline_cluster, space, tmp_path):
    file = tmp_path / "worker.json"
    with Proxy(shardline_cluster.nodes[0]) as proxy:
        file.write_text(json.dumps({"addrs": [proxy.address]}))
        client = shardline.connect(credentials=file, space=space.name)
    with client, _program.environment(client._client, space.name) as settings:
        file.write_text(json.dumps({"addrs": shardline_cluster.nodes}))
        command = [_program.find_program(), "--timeout=60s", "out", '("found",)']
        subprocess.run(command, env=os.environ | settings, check=True)


@pytest.mark.parametrize("stranger", [shardline.Invalid, shardline.Forbidden, dial.Untrusted])
def test_a_stranger_at_one_address_does_not_end_an_outage(stranger):
    down, refusal = ConnectionRefusedError(), stranger("another cluster")
    assert link._refusal([down, refusal], cluster=1) is None
    assert link._refusal([refusal, refusal], cluster=1) is refusal
    assert link._refusal([down, shardline.Unauthorized("revoked")], cluster=1)


def test_an_expired_certificate_is_an_outage_for_children_and_programs(program, tmp_path):
    def is_expired():
        try:
            shardline.connect(address, credentials=worker).close()
        except shardline.Unauthorized:
            return True
        return False

    def try_both(job):
        subprocess.run([program, "credentials", "renew", folder, "--valid-for=5s"], check=True)
        eventually(is_expired)
        for call in space.try_read, space.table:
            with pytest.raises((shardline.Unavailable, shardline.Timeout)):
                call("result", int, timeout=0.5)
        job.out("waited")

    folder, worker = tmp_path / "ours", tmp_path / "ours/worker.json"
    subprocess.run([program, "credentials", "create", folder], check=True)
    command = [program, "dev", "--nodes=1", "--shards=4", "--port=0", f"--data={tmp_path}/data"]
    command.append(f"--credentials={folder}/node.json")
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as dev:
        try:
            address = dev.stdout.readline().split()[1]
            with shardline.connect(address, credentials=worker) as space:
                space.out("job", 1)
                space.work(try_both, "job", int, tries=1, until_done=True)
                assert space.try_read("waited")
        finally:
            dev.terminate()
