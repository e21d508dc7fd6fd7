"""Needs root (a tmpfs in its own mount namespace). Promise (docs/operating.md, "A full disk"; bug
79): `export --drain` goes on in the last 32 MiB of a disk. Another program leaves 25 MiB of the
node's disk, and eight bags of results are drained side by side. A drain that fails is run again by
itself. Right: every drain ends well. CONTROL=1 runs them one after another."""

import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from harness.cluster import Cluster, say, threads, verdict

if not os.environ.get("IN_NS"):
    os.execvpe(
        "unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "IN_NS": "1"}
    )
BAGS, ROWS, base = 8, 20_000, Path(tempfile.mkdtemp(dir=os.environ.get("CASE_DIR")))
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1200m", "t", base], check=True)


def free():
    return shutil.disk_usage(base).free >> 20


try:
    with Cluster(nodes=1, shards=4, dirs={0: base / "d"}) as c:
        h = c.http()
        for bag in range(BAGS):
            for first in range(0, ROWS, 1000):
                h.must(
                    "out",
                    tuples=[
                        [f"result{bag}", first + k, "x" + os.urandom(500).hex()]
                        for k in range(1000)
                    ],
                )
        c.kill(0, signal.SIGTERM)
        c.start(0)
        assert c.ready()
        with open(base / "other", "wb") as other:
            for left in 200, 25:
                os.posix_fallocate(
                    other.fileno(), os.fstat(other.fileno()).st_size, (free() - left) << 20
                )
                time.sleep(4)

        def drain(bag):
            return c.cli(
                "export",
                f'("result{bag}", ?int, ?string)',
                "--drain",
                "-o",
                c.dir / f"{bag}.csv",
                timeout=60,
            )

        first = {}
        if os.environ.get("CONTROL"):
            first = {bag: drain(bag) for bag in range(BAGS)}
        else:
            threads(BAGS, lambda bag: first.update({bag: drain(bag)}))
        failed = [bag for bag in first if first[bag].returncode]
        for bag in failed[:1]:
            say(first[bag].stderr)
        for _ in range(3):
            time.sleep(2 if failed else 0)
            again = [bag for bag in failed if drain(bag).returncode]
        plain = c.cli("inp", '("result0", ?int, ?string)')
        say(plain.returncode, plain.stderr)
        rows = [len((c.dir / f"{bag}.csv").read_text().splitlines()) for bag in range(BAGS)]
        verdict(
            not failed,
            f"{len(failed)} of {BAGS} drains failed, and {len(again)} still did when run alone three times; rows {rows}; {free()} MiB free",
        )
finally:
    subprocess.run(["umount", "-l", base])
    shutil.rmtree(base, ignore_errors=True)
