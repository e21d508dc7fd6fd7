"""A throwaway cluster. `shardline.local` and the pytest fixture `shardline_space` use it."""

from __future__ import annotations

import contextlib
import os
import re
import shutil
import signal
import subprocess
import tempfile
import threading
from collections.abc import Iterator
from pathlib import Path

from ._files.program import find_program
from ._transport.dial import Target, read_connection_file
from .blocking import Space, open_space
from .errors import Unavailable

_START_SECONDS = 60.0
# The cluster has a process group of its own, so that it outlasts Ctrl-C or a notebook's interrupt.
# This ends the group when its input closes, so that it does not outlast a killed program. Unless a
# line has come first, nobody else is left to remove the folder $0, in which nodes may still write.
_RUN_UNTIL_INPUT_ENDS = """
exec 3<&0
(
    trap '' TERM
    read -r _ <&3 && is_tidied=1
    kill 0
    [ "$is_tidied" ] || for _ in 1 2 3 4 5; do sleep 1; rm -rf "$0"; done
) >/dev/null 2>&1 &
exec "$@"
"""


class Cluster:
    """Real nodes on this machine.

    `addresses` is the value for SHARDLINE_ADDR, and `credentials` that for SHARDLINE_CREDENTIALS.
    The second is empty where nodes can tell the machine's users apart, as on Linux.
    """

    def __init__(self, program: str, folder: Path, addresses: list[str]) -> None:
        self.nodes = addresses
        self.addresses = ",".join(addresses)
        made = folder / "local-credentials" / "admin.json"
        self.credentials = str(made) if made.exists() else ""
        self._program, self._folder = program, folder
        self._restarted: dict[str, subprocess.Popen[bytes]] = {}
        with self.connect() as space:
            self._pids = {node["addr"]: node["pid"] for node in space.status()["nodes"]}

    def connect(self, space: str = "default") -> Space:
        return self._connect(self.nodes, space)

    def signal(self, address: str, number: int) -> None:
        """Send a signal to a node, such as SIGSTOP to freeze it."""
        os.kill(self._pids[address], number)

    def kill(self, address: str) -> None:
        """Crash a node. It stays down until `restart`."""
        self.signal(address, signal.SIGKILL)
        del self._pids[address]
        if process := self._restarted.pop(address, None):
            process.wait()

    def restart(self, address: str) -> None:
        """Start a killed node again, and wait until it accepts clients."""
        data = self._folder / f"node{self.nodes.index(address)}"
        with open(data.with_suffix(".restarted.log"), "ab") as log:
            process = subprocess.Popen(
                [self._program, "serve", "--data", data], stdout=log, stderr=log
            )
        self._restarted[address], self._pids[address] = process, process.pid
        self._connect([address], "default").close()

    def _stop_restarted(self) -> None:
        for address in list(self._restarted):
            self.kill(address)

    def _connect(self, addresses: list[str], name: str) -> Space:
        """Take nothing from the environment, whose credentials are another cluster's."""
        saved = read_connection_file(self.credentials) if self.credentials else Target((), "", "")
        return open_space(Target(tuple(addresses), saved.token, saved.ca), name, _START_SECONDS)


@contextlib.contextmanager
def cluster(*, nodes: int = 1, shards: int = 8) -> Iterator[Cluster]:
    """Run `shardline dev` on free ports, and stop it and delete its data afterwards."""
    program = find_program()
    with _cleanup_in_this_process() as stack:
        folder = tempfile.mkdtemp(prefix="shardline-")
        stack.callback(shutil.rmtree, folder)
        command = [program, "dev", f"--nodes={nodes}", f"--shards={shards}", "--port=0"]
        command.append(f"--data={folder}")
        log = Path(folder, "dev.log")
        with open(log, "wb") as errors:
            dev = subprocess.Popen(
                ["/bin/sh", "-c", _RUN_UNTIL_INPUT_ENDS, folder, *command],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=errors,
                text=True,
                start_new_session=True,
            )
        stack.enter_context(dev)
        stack.callback(dev.wait)
        stack.callback(dev.terminate)
        stack.callback(print, file=dev.stdin)
        addresses = _await_ready(dev)
        if not addresses:
            raise Unavailable(f"the cluster did not start: {log.read_text()[-2000:]}")
        started = Cluster(program, Path(folder), addresses)
        stack.callback(started._stop_restarted)
        yield started


@contextlib.contextmanager
def _cleanup_in_this_process() -> Iterator[contextlib.ExitStack]:
    """A forked child also leaves the block when it exits, and the cluster is its parent's."""
    owner = os.getpid()
    with contextlib.ExitStack() as stack:
        try:
            yield stack
        finally:
            if os.getpid() != owner:
                stack.pop_all()


@contextlib.contextmanager
def local(*, nodes: int = 1, shards: int = 8) -> Iterator[Space]:
    """Run a cluster on this machine for the length of the block, and give its default space."""
    with cluster(nodes=nodes, shards=shards) as started, started.connect() as space:
        yield space


def _await_ready(dev: subprocess.Popen[str]) -> list[str]:
    assert dev.stdout is not None
    max_wait = threading.Timer(_START_SECONDS, dev.terminate)
    max_wait.start()
    try:
        ready = next((line for line in dev.stdout if line.startswith("ready")), "")
    finally:
        max_wait.cancel()
    return list(dict.fromkeys(re.findall(r"127\.0\.0\.1:\d+", ready)))
