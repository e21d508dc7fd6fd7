"""Ages three nodes under a campaign, loses them all, restores them, and checks every job."""

import argparse
import itertools
import json
import os
import sys
import time
from collections.abc import Callable
from concurrent.futures import FIRST_EXCEPTION, ThreadPoolExecutor, wait
from contextlib import suppress
from http.client import HTTPException
from pathlib import Path
from signal import SIGKILL, SIGTERM, SIGUSR1
from threading import Event

from check import check
from programs import Node, Program, disk_mb, shardline, wait_for

HERE = Path(__file__).resolve().parent
ADDRESSES = [f"127.0.0.1:{port}" for port in (7410, 7411, 7412)]
RESULTS = '("result", ?string, ?int, ?int, ?int)'
# A bag gets this many more jobs whenever it has fewer.
STOCK = {"quick": 50_000, "saving": 100, "script": 30}


def jobs(bag: str) -> str:
    return f'("{bag}", ?int)'


class Campaign:
    def __init__(self, memory: str) -> None:
        self.memory = memory
        self.programs: list[Program] = []
        self.loads: list[tuple[float, str, Path]] = []
        self.loaded = dict.fromkeys(STOCK, 0)
        self.began = time.monotonic()
        self.over = Event()

    def seconds(self) -> float:
        return time.monotonic() - self.began

    def say(self, text: str) -> None:
        print(f"{self.seconds() / 60:5.1f} min: {text}", flush=True)

    def run(self, name: str, *command: str) -> Program:
        self.programs.append(Program(name, *command))
        return self.programs[-1]

    def start(self, prefix: str, *first_flags: str) -> None:
        """Starts the nodes, the drain, and for each bag one worker that stays and one that goes."""
        flags = ("--memory", self.memory, "--join", ",".join(ADDRESSES))
        self.nodes = [
            Node(f"{prefix}{i}", address, *flags, *(() if i else first_flags))
            for i, address in enumerate(ADDRESSES)
        ]
        self.programs += self.nodes
        wait_for("the nodes", lambda: all(node.is_ready() for node in self.nodes))
        self.drain = self.run(
            "drain", "shardline", "export", RESULTS, "--drain", "--follow", "-o", "results/",
            "--names", "kind,bag,job,part,value",
        )  # fmt: skip
        python, script = (sys.executable, str(HERE / "worker.py")), str(HERE / "job.sh")
        self.spot_workers = []
        for bag, command in {
            "quick": (*python, "quick", "16"),
            "saving": (*python, "saving", "24"),
            "script": ("shardline", "work", jobs("script"), "-j8", "--grace=5s", "--", script),
        }.items():
            self.run(bag, *command)
            self.spot_workers.append(self.run(f"spot-{bag}", *command))

    def back_up(self, folder: str, every: str) -> None:
        self.run("backup", "shardline", "backup", folder, "--every", every, "--keep=10m", "--json")

    def feed(self) -> None:
        for bag, stock in STOCK.items():
            if int(shardline("count", jobs(bag))) < stock:
                first = self.loaded[bag]
                path = Path(f"jobs/{bag}-{first}.csv")
                path.write_text("".join(f"{job}\n" for job in range(first, first + stock)))
                shardline("load", str(path), "--as", bag, "--no-header")
                self.loaded[bag] += stock
                self.loads.append((self.seconds(), bag, path))

    def preempt(self) -> None:
        """Kills the spot workers in turn, or gives them notice, and replaces each."""
        for worker, how in zip(
            itertools.cycle(self.spot_workers), itertools.cycle((SIGKILL, SIGUSR1))
        ):
            if self.over.wait(20):
                return
            worker.end(how)
            worker.start()

    def restart(self, minutes: list[float]) -> None:
        for minute in minutes:
            if self.over.wait(minute * 60 - self.seconds()):
                return
            for node in self.nodes:
                began = self.seconds()
                node.end(SIGTERM)
                node.start()
                wait_for(node.name, node.is_ready)
                self.say(f"restarted {node.name} in {self.seconds() - began:.1f} s")

    def sample(self) -> None:
        sample: dict[str, object] = {"s": self.seconds(), "backup_mb": disk_mb("backups")}
        for program in self.programs:
            with suppress(OSError, HTTPException):  # It is being restarted.
                sample[program.name] = program.sample()
        with open("samples.jsonl", "a") as samples:
            print(json.dumps(sample), file=samples)

    def repeat(self, seconds: float, step: Callable[[], None]) -> None:
        while not self.over.wait(seconds - self.seconds() % seconds):
            step()

    def age(self, minutes: float, restarts: list[float]) -> None:
        self.began = time.monotonic()
        with ThreadPoolExecutor(4) as pool:
            tasks = [
                pool.submit(self.repeat, 5, self.feed),
                pool.submit(self.repeat, 15, self.sample),
                pool.submit(self.preempt),
                pool.submit(self.restart, restarts),
            ]
            try:
                wait(tasks, minutes * 60, FIRST_EXCEPTION)
            finally:
                self.over.set()
        for task in tasks:
            task.result()
        if ended := [p.name for p in self.programs if p.process.poll() is not None]:
            raise RuntimeError(f"these ended by themselves: {ended}")

    def kill_all(self) -> None:
        while self.programs:
            self.programs.pop(0).end(SIGKILL)

    def restore_and_finish(self) -> None:
        lost_at = self.seconds()
        self.say(shardline("restore", "backups", "--data", "restored0").strip())
        self.start("restored")
        self.back_up("new-backups", "5s")
        self.say("the restored nodes are ready")
        for at, bag, path in self.loads:  # The backup lacks the last loads.
            if at > lost_at - 150:
                shardline("load", str(path), "--as", bag, "--no-header")
        for bag in STOCK:
            shardline("wait", jobs(bag), "--timeout", "5m")
        wait_for("the drain", lambda: int(shardline("count", RESULTS)) == 0)
        self.drain.end(SIGTERM)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="a new folder for the data, logs and samples")
    parser.add_argument("--minutes", type=float, default=90)
    parser.add_argument("--restarts", type=float, nargs="*", default=[10, 20, 50, 60, 70, 80])
    parser.add_argument("--memory", default="1GiB", help="each node's")
    options = parser.parse_args()
    options.folder.mkdir()
    os.chdir(options.folder)
    for folder in ("jobs", "scratch"):
        Path(folder).mkdir()
    os.environ["TMPDIR"] = os.path.abspath("scratch")
    os.environ["SHARDLINE_CREDENTIALS"] = os.path.abspath("creds/admin.json")
    shardline("credentials", "create", "creds", "--addr", ",".join(ADDRESSES))

    campaign = Campaign(options.memory)
    try:
        campaign.start("node", "--found")
        campaign.back_up("backups", "1m")
        campaign.age(options.minutes, options.restarts)
        campaign.kill_all()
        campaign.say(f"killed everything, with these jobs loaded: {campaign.loaded}")
        campaign.restore_and_finish()
    finally:
        campaign.kill_all()
    check(Path("results"), campaign.loaded)
    campaign.say("every job has its results exactly once")


if __name__ == "__main__":
    main()
