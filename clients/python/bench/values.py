"""Times a small and a large value through Python, the command line and HTTP, on three nodes.

It needs `shardline` and `curl` on the PATH. Each get is the first of its value.
"""

import filecmp
import json
import os
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

import shardline.testing


def run(command: str) -> str:
    return subprocess.check_output(command.split(), text=True).strip()


with (
    shardline.testing.cluster(nodes=3) as cluster,
    cluster.connect() as space,
    tempfile.TemporaryDirectory() as folder,
):
    os.chdir(folder)
    os.environ |= {"SHARDLINE_ADDR": cluster.addresses, "SHARDLINE_CACHE": "cache"}
    curl = f"curl -sSf --noproxy * http://{cluster.nodes[0]}/v1"
    interfaces = {
        "Python": (
            lambda: space.put(Path("in")),
            lambda ref: Path("out").symlink_to(space.path(ref)),
        ),
        "command line": (
            lambda: run("shardline value put in"),
            lambda ref: run(f"shardline value get {ref} -o out"),
        ),
        "HTTP": (
            lambda: json.loads(run(f"{curl}/spaces/default/values -X POST -T in"))["ref"],
            lambda ref: run(f"{curl}/values/{ref} -o out"),
        ),
    }
    for name, (put, get) in interfaces.items():
        for size, count in (1000, 20), (200_000_000, 1):
            times = []
            for _ in range(count):
                Path("in").write_bytes(os.urandom(size))
                began, ref, stored = time.perf_counter(), put(), time.perf_counter()
                get(ref)
                times.append((stored - began, time.perf_counter() - stored))
                assert filecmp.cmp("in", "out", shallow=False)
                os.remove("out")
            puts, gets = (1000 * statistics.median(each) for each in zip(*times, strict=True))
            print(f"{name}, {size} bytes: put {puts:.1f} ms, get {gets:.1f} ms")
