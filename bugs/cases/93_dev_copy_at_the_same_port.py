"""A node has joined a `dev` cluster of release 0.2. The upgrade is tried in a copy of the `dev`
folder, at the same port, while the original is stopped, and the trial empties the space. Right:
the original keeps its tuples (P1, P103). CONTROL=1 gives the trial another port."""

import os
import subprocess
import tempfile
import time
from pathlib import Path

from harness.cluster import BIN, INT, Http, threads, verdict
from harness.release import released_program

BAGS, PORT, JOINED = 30, 8200, "127.0.0.1:8300"
folder, started = Path(tempfile.mkdtemp(dir=os.environ.get("CASE_DIR"))), []


def start(*command):
    started.append(subprocess.Popen([*map(str, command), "--memory-dir", folder / "mem"]))
    return started[-1]


def stop(process):
    process.terminate()
    process.wait()


def dev(program, name, port):
    flags = "--nodes", 1, "--shards", 8, "--port", port, "--data", folder / name
    process, end = start(program, "dev", *flags, "--"), time.time() + 8
    while time.time() < end and process.poll() is None:
        if Http(f"127.0.0.1:{port}", 2).call("GET", "/readyz")[0] == 200:
            break
        time.sleep(0.1)
    return process


def count(n):
    http = Http(f"127.0.0.1:{PORT}", 10)
    status, reply = http.post("count", pattern=[f"bag{n}", INT], timeout_ms=3000)
    found.append(status == 200 and reply["waiting"] == 1)


old, found = released_program(), []
try:
    original = dev(old, "original", PORT)
    for n in range(BAGS):
        Http(f"127.0.0.1:{PORT}").must("out", tuple=[f"bag{n}", 1])
    start(
        old, "serve", "--data", folder / "joined", "--listen", JOINED, "--join", f"127.0.0.1:{PORT}"
    )
    time.sleep(6)
    stop(original)
    subprocess.run(["cp", "-a", folder / "original", folder / "trial"], check=True)
    port = 8400 if os.environ.get("CONTROL") else PORT
    trial = dev(BIN, "trial", port)
    subprocess.run([BIN, "space", "empty", "default", f"--addr=127.0.0.1:{port}", "--timeout=5s"])
    stop(trial)
    dev(old, "original", PORT)
    threads(BAGS, count)
finally:
    for process in started:
        stop(process)
verdict(sum(found) == BAGS, f"the original serves {sum(found)} of its {BAGS} tuples")
