"""A rehearsal runs in copies of two of three folders, vouched into a branch (docs/cluster.md).
Later the original's third folder is moved to another disk of its machine, while the original runs.
Right: "It goes on once another node with replicas answers", and branch and originals "ignore each
other for good". CONTROL=1 only restarts that node."""

import os
import shutil
import time

from harness.cluster import INT, STRING, Cluster, say, verdict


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
with Cluster(shards=4) as c:
    c.addrs += [f"127.0.0.1:{int(c.addrs[0].split(':')[1]) + i}" for i in (3, 4)]
    write(c.http(), "job", 40)
    stop(0, 1, 2)
    for i in 0, 1:
        shutil.copytree(c.folder(i), c.folder(i + 3))
    for i in 0, 1, 2:
        c.start(i)
    assert c.ready(nodes=(0, 1, 2))
    for i in 3, 4:
        c.start(
            i, "--listen", c.addrs[i], "--join", c.addrs[7 - i], "--memory-dir", c.dir / f"mem{i}"
        )
    time.sleep(3)
    for i in 3, 4:
        say(
            "vouch exited with", c.cli("node", "vouch", c.addrs[i], "--addr", c.addrs[i]).returncode
        )
    write(c.http(3), "rehearsed", 40)
    write(c.http(0), "result", 40)
    assert census(c.http(2)) == RIGHT
    stop(2)
    if not os.environ.get("CONTROL"):
        move(2)
    c.start(2)
    time.sleep(5)
    found = census(c.http(2))
    verdict(
        found == RIGHT,
        f"the original's third node answers {found}; the original holds {census(c.http(0))}",
    )
