"""The longest wait of Python workers whose node freezes, on three local nodes with TLS."""

from __future__ import annotations

import argparse
import json
import multiprocessing
import os
import re
import signal
import subprocess
import tempfile
import time
from pathlib import Path

import shardline
from shardline.testing import find_program

FREEZE_AFTER = 2.0
FROZEN_FOR = 2.5


def work(address: str, credentials: Path, space: str, start: float) -> float:
    """Do short jobs through the freeze, and return the longest time that one took."""
    longest = 0.0
    with shardline.connect(address, credentials=credentials, space=space) as connected:
        time.sleep(max(0, start - time.time()))
        began = time.monotonic()
        for job in connected.jobs("job", int):
            with job:
                job.out("result", job.tuple[1])
                longest = max(longest, time.monotonic() - began)
                time.sleep(0.05)
                began = time.monotonic()
            if time.time() > start + FREEZE_AFTER + FROZEN_FOR:
                break
    return max(longest, time.monotonic() - began)


def freeze_once(addresses: list[str], credentials: Path, turn: int, workers: int) -> float:
    victim, witness = addresses[turn % 3], addresses[(turn + 1) % 3]
    with shardline.connect(witness, credentials=credentials) as admin:
        space = admin.create_space(f"turn{turn}")
        space.out_many(("job", n) for n in range(200 * workers))
        pid = next(node["pid"] for node in admin.status()["nodes"] if node["addr"] == victim)
        start = time.time() + 1
        with multiprocessing.get_context("fork").Pool(workers) as pool:
            waits = pool.starmap_async(
                work, [(victim, credentials, space.name, start)] * workers, 1
            )
            time.sleep(start + FREEZE_AFTER - time.time())
            os.kill(pid, signal.SIGSTOP)
            try:
                longest = max(waits.get())
            finally:
                os.kill(pid, signal.SIGCONT)
        results = [n for _, n in space.scan("result", int)]
        assert sorted(results + [n for _, n in space.scan("job", int)]) == [*range(200 * workers)]
    return longest


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=20)
    parser.add_argument("--freezes", type=int, default=6)
    args = parser.parse_args()
    program = find_program()
    with tempfile.TemporaryDirectory(prefix="shardline-") as name:
        keys = Path(name, "credentials")
        subprocess.run([program, "credentials", "create", keys], check=True, capture_output=True)
        command = [program, "dev", "--port=0", f"--data={name}/data"]
        command.append(f"--credentials={keys / 'node.json'}")
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as dev:
            try:
                assert dev.stdout is not None
                ready = next(line for line in dev.stdout if line.startswith("ready"))
                addresses = list(dict.fromkeys(re.findall(r"127\.0\.0\.1:\d+", ready)))
                waits = []
                for turn in range(args.freezes):
                    waits.append(freeze_once(addresses, keys / "admin.json", turn, args.workers))
                    time.sleep(2)
            finally:
                dev.terminate()
    print(json.dumps({"longest_waits_ms": [round(1000 * wait) for wait in waits]}))


if __name__ == "__main__":
    main()
