"""A lone node stores and takes 12 KB strings of 0s with one 1, until its log reuses an old file.
Then the power fails during a write: one 4 KiB page of that write keeps what the file held before,
which happens to differ by one bit, and the mirror is gone. Right: "After a power cut, the cluster
returns by itself" (docs/operating.md), with what was confirmed before that write. CONTROL=1 loses a
page that differs by more bits."""

import os
import random
import shutil

from harness.cluster import INT, STRING, Cluster, verdict

PAGE, rng = 4096, random.Random(1)


def fingerprint():
    at = rng.randrange(12000)
    return ["fp", "0" * at + "1" + "0" * (11999 - at)]


def bits_apart(a, b):
    return bin(int.from_bytes(a, "big") ^ int.from_bytes(b, "big")).count("1")


with Cluster("--log-size", "8MiB", nodes=1, shards=1) as c:
    h, torn = c.http(), None
    h.must("out", tuple=["kept", 1])
    for n in range(10000):
        log = max((c.folder(0) / "data/log").glob("*.log"))
        before = log.read_bytes() if n > 2300 else None
        h.must("out", tuple=fingerprint())
        if before and len(after := log.read_bytes()) == len(before):
            pages = [
                (p, bits_apart(before[p : p + PAGE], after[p : p + PAGE]))
                for p in range(0, len(before), PAGE)
                if before[p : p + PAGE] != after[p : p + PAGE]
            ]
            if any(bits == 1 for _, bits in pages[1:-1]):
                torn = (
                    pages[-1][0]
                    if os.environ.get("CONTROL")
                    else next(p for p, bits in pages[1:-1] if bits == 1)
                )
                break
        h.must("inp", pattern=["fp", STRING])
    assert torn, "the log reused no file"
    # This is the disk as a power cut may leave it before the last write's sync has returned.
    c.kill(0)
    shutil.rmtree(c.dir / "mem0")
    with open(log, "r+b") as f:
        f.seek(torn)
        f.write(before[torn : torn + PAGE])
    c.start(0)
    verdict(
        c.ready(10) and c.http().must("count", pattern=["kept", INT])["waiting"] == 1,
        f"write {n - 2300} of those watched was torn; running: {c.alive()[0]}; {c.log(0).splitlines()[-1][-220:]}",
    )
