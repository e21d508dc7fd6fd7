"""A throwaway cluster for tests. The pytest fixture `shardline_space` is built on it."""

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

from .blocking import Space, connect
from .errors import Unavailable

_START_SECONDS = 60.0


class Cluster:
    """Real nodes on this machine. `addresses` is the value for SHARDLINE_ADDR."""

    def __init__(self, program: str, folder: Path, addresses: list[str]) -> None:
        self.nodes = addresses
        self.addresses = ",".join(addresses)
        self._program, self._folder = program, folder
        self._restarted: dict[str, subprocess.Popen[bytes]] = {}
        with self.connect() as space:
            self._pids = {node["addr"]: node["pid"] for node in space.status()["nodes"]}

    def connect(self, space: str = "default") -> Space:
        return connect(self.nodes, space=space)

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
        connect(address, space="default", timeout=_START_SECONDS).close()

    def _stop_restarted(self) -> None:
        for address in list(self._restarted):
            self.kill(address)


def find_program() -> str:
    """Return $SHARDLINE_BIN, or the `shardline` program on PATH."""
    program = shutil.which(os.environ.get("SHARDLINE_BIN") or "shardline")
    if program is None:
        raise FileNotFoundError("put the shardline program on PATH, or its path in SHARDLINE_BIN")
    return program


@contextlib.contextmanager
def cluster(*, nodes: int = 1, shards: int = 8) -> Iterator[Cluster]:
    """Run `shardline dev` on free ports, and stop it and delete its data afterwards."""
    program = find_program()
    with tempfile.TemporaryDirectory(prefix="shardline-") as folder:
        command = [program, "dev", f"--nodes={nodes}", f"--shards={shards}", "--port=0"]
        log = Path(folder, "dev.log")
        with open(log, "wb") as errors:
            dev = subprocess.Popen(
                [*command, f"--data={folder}"], stdout=subprocess.PIPE, stderr=errors, text=True
            )
        with dev, contextlib.ExitStack() as stack:
            stack.callback(dev.terminate)
            addresses = _await_ready(dev)
            if not addresses:
                raise Unavailable(f"the cluster did not start: {log.read_text()[-2000:]}")
            started = Cluster(program, Path(folder), addresses)
            stack.callback(started._stop_restarted)
            yield started


def _await_ready(dev: subprocess.Popen[str]) -> list[str]:
    assert dev.stdout is not None
    patience = threading.Timer(_START_SECONDS, dev.terminate)
    patience.start()
    try:
        ready = next((line for line in dev.stdout if line.startswith("ready")), "")
    finally:
        patience.cancel()
    return list(dict.fromkeys(re.findall(r"127\.0\.0\.1:\d+", ready)))
