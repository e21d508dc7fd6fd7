"""The programs of an ageing run, and what each of them uses."""

import json
import os
import signal
import ssl
import subprocess
import time
import urllib.request
from collections.abc import Callable
from contextlib import suppress
from http.client import HTTPException
from pathlib import Path

TICKS = os.sysconf("SC_CLK_TCK")


def shardline(*arguments: str) -> str:
    return subprocess.check_output(["shardline", *arguments], text=True)


def wait_for(what: str, condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + 300
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited five minutes for {what}")
        time.sleep(0.5)


def disk_mb(folder: str) -> float:
    blocks = 0
    for path in Path(folder).rglob("*"):
        with suppress(FileNotFoundError):
            blocks += path.stat().st_blocks
    return blocks * 512 / 1e6


class Program:
    """A process and its children, which stand for one machine."""

    def __init__(self, name: str, *command: str) -> None:
        self.name, self.command = name, command
        self.start()

    def start(self) -> None:
        with open(f"{self.name}.log", "ab") as log:
            self.process = subprocess.Popen(
                self.command, stdout=log, stderr=log, start_new_session=True
            )

    def end(self, how: signal.Signals) -> None:
        if how == signal.SIGKILL:
            with suppress(ProcessLookupError):
                os.killpg(self.process.pid, how)
        else:
            self.process.send_signal(how)
        self.process.wait(120)

    def sample(self) -> dict[str, float]:
        """Adds up the process and its own children, since Python's worker loop is one."""
        pid = str(self.process.pid)
        children = subprocess.run(["pgrep", "-P", pid], capture_output=True, text=True).stdout
        figures = {"pid": self.process.pid, "cpu_s": 0.0, "rss_mb": 0.0, "files": 0.0}
        for folder in (Path("/proc", each) for each in (pid, *children.split())):
            with suppress(FileNotFoundError, ProcessLookupError):
                stat = (folder / "stat").read_text().rpartition(")")[2].split()
                figures["cpu_s"] += (int(stat[11]) + int(stat[12])) / TICKS
                figures["rss_mb"] += int(stat[21]) * os.sysconf("SC_PAGESIZE") / 1e6
                figures["files"] += len(list((folder / "fd").iterdir()))
        return figures


class Node(Program):
    def __init__(self, name: str, address: str, *flags: str) -> None:
        self.address = address
        flags += ("--data", name, "--listen", address, "--credentials", "creds/node.json")
        super().__init__(name, "shardline", "serve", *flags)

    def get(self, path: str) -> str:
        token = json.loads(Path("creds/admin.json").read_text())["token"]
        request = urllib.request.Request(
            f"https://{self.address}{path}", headers={"Authorization": f"Bearer {token}"}
        )
        context = ssl.create_default_context(cafile="creds/ca.pem")
        with urllib.request.urlopen(request, timeout=10, context=context) as reply:
            return str(reply.read().decode())

    def is_ready(self) -> bool:
        try:
            self.get("/readyz")
        except (OSError, HTTPException):
            return False
        return True

    def sample(self) -> dict[str, float]:
        figures = super().sample() | {"disk_mb": disk_mb(self.name)}
        for line in self.get("/metrics").splitlines():
            name, _, value = line.rpartition(" ")
            if not name.startswith("#") and "_bucket{" not in name:
                figures[name] = float(value)
        return figures
