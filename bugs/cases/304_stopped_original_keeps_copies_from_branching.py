"""An upgrade is rehearsed in copies of an earlier release's folders. Two copies start beside the
running original, and wait: "its original is running; stop one of the two". The operator stops the
original and starts the third copy. Later two copies end, and the original is upgraded at their
addresses, as in 265. Right: copies of all nodes become a branch (docs/cluster.md), and the original
keeps its own tuples (P1, P5, P103). CONTROL=1 starts the third copy before the original stops."""

import os
import shutil
import time

from harness.cluster import INT, STRING, Cluster, verdict
from harness.release import released_program


def write(h, kind, count):
    for n in range(count):
        h.must("out", tuple=[f"bag{n % 20}", kind, n], timeout_ms=8000)


def census(h):
    for _ in range(4):
        answers = {
            kind: h.post("count", pattern=[STRING, kind, INT], timeout_ms=2000) for kind in RIGHT
        }
        if all(status == 200 for status, _ in answers.values()):
            return {kind: body["waiting"] for kind, (_, body) in answers.items()}
    return "no answer"


def stop(*nodes):
    for i in nodes:
        c.procs[i].terminate()
    for i in nodes:
        c.procs[i].wait()


RIGHT = {"job": 40, "result": 40, "rehearsed": 0}
ORIGINAL, COPY = (0, 1, 2), (3, 4, 5)
with Cluster(shards=4, bins=dict.fromkeys(ORIGINAL, released_program())) as c:
    c.addrs += [f"127.0.0.1:{int(c.addrs[0].split(':')[1]) + i}" for i in COPY]

    def start_copy(i):
        c.start(
            i,
            "--listen",
            c.addrs[i],
            "--join",
            ",".join(c.addrs[j] for j in COPY if j != i),
            "--memory-dir",
            c.dir / f"mem{i}",
        )

    write(c.http(), "job", 40)
    time.sleep(3)
    stop(*ORIGINAL)
    for i in ORIGINAL:
        shutil.copytree(c.folder(i), c.folder(i + 3))
        c.start(i)
    assert c.ready(nodes=ORIGINAL)
    write(c.http(), "result", 40)
    start_copy(3)
    start_copy(4)
    time.sleep(4)
    assert "stop one of the two" in c.cli("status", "--addr", c.addrs[3]).stdout
    if os.environ.get("CONTROL"):
        start_copy(5)
        time.sleep(3)
        stop(*ORIGINAL)
    else:
        stop(*ORIGINAL)
        time.sleep(3)
        start_copy(5)
    assert c.ready(nodes=COPY)
    write(c.http(3), "rehearsed", 200)
    while c.http(3).must("inp", pattern=[STRING, "job", INT], timeout_ms=8000)["tuple"]:
        pass
    branched = all("ignore the folders that were left behind" in c.log(i) for i in COPY)
    c.bins.clear()
    stop(3, 4)
    for i in 0, 1:
        c.start(i, "--listen", c.addrs[i + 3], "--join", f"{c.addrs[4 - i]},{c.addrs[2]}")
    time.sleep(6)
    stop(5)
    c.start(2, "--join", c.addrs[3])
    c.ready(8, (2, 3, 4))
    found = census(c.http(3))
    verdict(
        branched and found == RIGHT,
        f"branch: {branched}; the original, alone again, holds {found} of {RIGHT}",
    )
