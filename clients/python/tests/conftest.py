import asyncio
import os
import signal
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path
from textwrap import dedent

import pytest

import shardline
from driven import Driven
from proxy import Proxy
from shardline._jobs.process_jobs import neighbours
from support import ROOT

pytest_plugins = ["failures"]

# A shell's background jobs ignore Ctrl-C, and the workers that tests interrupt would inherit that.
signal.signal(signal.SIGINT, signal.default_int_handler)


@pytest.fixture(autouse=True)
def no_neighbours():
    """A traceback can keep an earlier test's job alive, and a suspect would wait for that."""
    neighbours.forget_all()


@pytest.fixture(scope="session")
def program(tmp_path_factory):
    """Build the server from this checkout, unless SHARDLINE_BIN names one."""
    if "SHARDLINE_BIN" not in os.environ:
        binary = tmp_path_factory.mktemp("bin") / "shardline"
        subprocess.run(["go", "build", "-o", binary, "./cmd/shardline"], cwd=ROOT, check=True)
        os.environ["SHARDLINE_BIN"] = str(binary)
    return Path(os.environ["SHARDLINE_BIN"])


@pytest.fixture(scope="session")
def shardline_cluster(program, shardline_cluster):
    return shardline_cluster


@pytest.fixture
def space(shardline_space):
    return shardline_space


@pytest.fixture
def trio(program):
    """Three nodes that the test may kill."""
    with shardline.testing.cluster(nodes=3) as cluster:
        yield cluster


@pytest.fixture
def proxy(shardline_cluster):
    with Proxy(shardline_cluster.nodes[0]) as running:
        yield running


@pytest.fixture
def behind_proxy(proxy, space):
    """The test's space, reached through the proxy."""
    with shardline.connect(proxy.address, space=space.name) as proxied:
        yield proxied


@pytest.fixture
def spawn(shardline_cluster, space):
    """Run Python code in a process of its own, with `space` connected."""

    def start(code):
        opening = f"import shardline\nspace = shardline.connect(space={space.name!r})\n"
        process = subprocess.Popen(
            [sys.executable, "-u", "-c", opening + dedent(code)],
            env={**os.environ, "SHARDLINE_ADDR": shardline_cluster.addresses},
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        stack.enter_context(process)
        stack.callback(process.kill)
        return process

    with ExitStack() as stack:
        yield start


@pytest.fixture
def run(tmp_path, shardline_cluster, space):
    """Run a script with `space` connected and no guard for `__main__`, and return its output."""

    def run(code, ulimit="-c 0"):
        script = tmp_path / "script.py"
        script.write_text(
            f"import shardline\nspace = shardline.connect(space={space.name!r})\n{dedent(code)}"
        )
        command = ["sh", "-c", f'ulimit {ulimit} && exec "$@"', "sh", sys.executable, script]
        settings = {"SHARDLINE_ADDR": shardline_cluster.addresses, "PYTHONUNBUFFERED": ""}
        return subprocess.check_output(
            command, env=os.environ | settings, cwd=tmp_path, text=True, timeout=100
        )

    return run


@pytest.fixture(params=["blocking", "asyncio"])
def either_api(request, shardline_space, shardline_cluster):
    """The test's space, once blocking and once through asyncio."""
    if request.param == "blocking":
        yield shardline_space
        return
    loop = asyncio.new_event_loop()
    opening = shardline.aio.connect(shardline_cluster.nodes, space=shardline_space.name)
    with Driven(loop.run_until_complete(opening), loop) as driven:
        yield driven
    loop.close()


@pytest.fixture
def own_cache(tmp_path, monkeypatch):
    monkeypatch.setenv("SHARDLINE_CACHE", str(tmp_path / "cache"))
