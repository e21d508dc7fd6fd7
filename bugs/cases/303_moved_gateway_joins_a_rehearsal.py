"""A rehearsal runs in copies of all three folders that hold replicas, and is a branch. Later the
folder of the original's gateway is moved to another disk of its machine, while the original runs.
Right: the gateway goes on serving the original (P1, P6, P9; docs/cluster.md). CONTROL=1 only
restarts it."""

import os
import shutil
import time

from harness.cluster import INT, STRING, Cluster, verdict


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


def move(i):  # as mv does between file systems
    shutil.copytree(c.folder(i), c.dir / "new")
    shutil.rmtree(c.folder(i))
    (c.dir / "new").rename(c.folder(i))


RIGHT = {"job": 40, "result": 40, "rehearsed": 0}
ORIGINAL, COPY, GATEWAY = (0, 1, 2), (3, 4, 5), 6
with Cluster(shards=4) as c:
    c.addrs += [f"127.0.0.1:{int(c.addrs[0].split(':')[1]) + i}" for i in range(3, 7)]

    def start(i, peers, *flags):
        c.start(
            i,
            "--listen",
            c.addrs[i],
            "--memory-dir",
            c.dir / f"mem{i}",
            "--join",
            ",".join(c.addrs[p] for p in peers),
            *flags,
        )

    start(GATEWAY, ORIGINAL, "--gateway-only")
    assert c.ready(nodes=[GATEWAY])
    write(c.http(), "job", 40)
    time.sleep(2)
    stop(*ORIGINAL)
    for i in ORIGINAL:
        shutil.copytree(c.folder(i), c.folder(i + 3))
        c.start(i)
    for i in COPY:
        start(i, COPY)
    assert c.ready(nodes=ORIGINAL + COPY)
    write(c.http(3), "rehearsed", 40)
    write(c.http(GATEWAY), "result", 40)
    assert census(c.http(GATEWAY)) == RIGHT
    stop(GATEWAY)
    if not os.environ.get("CONTROL"):
        move(GATEWAY)
    c.start(GATEWAY)
    time.sleep(5)
    found = census(c.http(GATEWAY))
    c.http(GATEWAY).must("out", tuple=["late", 1], timeout_ms=8000)
    late = c.http(0).must("rdp", pattern=["late", INT])["tuple"]
    verdict(
        found == RIGHT and late,
        f"the original's gateway answers {found} of {RIGHT}; of an out that it confirmed, the original has {late}",
    )
