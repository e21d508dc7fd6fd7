"""Other users of the machine, and other processes of this one."""

import os
import socket
import subprocess
import sys
from textwrap import dedent

import pytest

import shardline
from shardline._files import program as _program
from shardline._transport import owner

needs_root = pytest.mark.skipif(
    sys.platform != "linux" or os.geteuid() != 0, reason="acting as a second user needs root"
)


@needs_root
@pytest.mark.parametrize("host", ["127.0.0.1", "127.0.0.9"])
def test_a_client_without_tls_says_nothing_to_another_users_program(host):
    with socket.create_server((host, 0)) as listener:
        os.fchown(listener.fileno(), 61002, 61002)
        with pytest.raises(shardline.Forbidden, match="belongs to user 61002"):
            shardline.connect(f"{host}:{listener.getsockname()[1]}", timeout=5)
        with listener.accept()[0] as connection:
            assert connection.recv(1) == b""


@needs_root
def test_a_client_may_be_told_to_trust_other_users(shardline_cluster, monkeypatch):
    monkeypatch.setattr(owner, "_owner", lambda *_: 61002)
    with pytest.raises(shardline.Forbidden):
        shardline.connect(shardline_cluster.nodes)
    monkeypatch.setenv("SHARDLINE_TRUST_LOCAL_USERS", "1")
    shardline.connect(shardline_cluster.nodes).close()


def test_the_program_is_told_to_trust_other_users_too(space, monkeypatch):
    monkeypatch.setenv("SHARDLINE_TRUST_LOCAL_USERS", "1")
    with _program.environment(space._client, space.name) as settings:
        assert (os.environ | settings)["SHARDLINE_TRUST_LOCAL_USERS"] == "1"


@needs_root
def test_a_client_trusts_root(shardline_cluster, monkeypatch):
    monkeypatch.setattr(os, "geteuid", lambda: 61002)
    shardline.connect(shardline_cluster.nodes).close()


def test_a_forked_child_that_leaves_the_block_spares_the_local_cluster(program, tmp_path):
    code = """
        import os, sys, tempfile, shardline
        with shardline.local() as space:
            space.out("result", 1)
            if os.fork() == 0:
                sys.exit(0)
            assert os.wait()[1] == 0
            assert os.listdir(tempfile.gettempdir()), "the data is gone"
            assert list(space.scan("result", int)) == [("result", 1)]
    """
    environment = {**os.environ, "TMPDIR": str(tmp_path)}
    subprocess.run([sys.executable, "-c", dedent(code)], env=environment, check=True, timeout=60)
    assert not list(tmp_path.iterdir())
