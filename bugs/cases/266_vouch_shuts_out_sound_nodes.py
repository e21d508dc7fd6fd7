"""Five nodes stop. Three come back with their folders on new disks, and the operator vouches for
them so that some shards serve. Then the other two come back unchanged. Right, as in 0.2: every
shard serves, since all five disks are sound (P1, P7). CONTROL=1 leaves the three folders where they
were."""

import os
import shutil
import time

from harness.cluster import INT, STRING, Cluster, say, verdict

RIGHT = {"job": 100}


def write(h, kind, count):
    for n in range(count):
        h.must("out", tuple=[f"bag{n % 20}", kind, n], timeout_ms=8000)


def census(h):
    for _ in range(4):
        answers = {
            kind: h.post("count", pattern=[STRING, kind, INT], timeout_ms=1200) for kind in RIGHT
        }
        if all(status == 200 for status, _ in answers.values()):
            return {kind: body["waiting"] for kind, (_, body) in answers.items()}
    return "no answer"


with Cluster(nodes=5, shards=8) as c:
    write(c.http(), "job", 100)
    time.sleep(8)  # The shards spread over all five.
    for p in c.procs.values():
        p.terminate()
    for p in c.procs.values():
        p.wait()
    for i in range(3):
        shutil.rmtree(c.dir / f"mem{i}")  # a reboot
        if not os.environ.get("CONTROL"):
            shutil.copytree(c.folder(i), c.dir / "new")
            shutil.rmtree(c.folder(i))
            (c.dir / "new").rename(c.folder(i))
        c.start(i)
    time.sleep(3)
    for i in range(3):
        say(
            "vouch exited with", c.cli("node", "vouch", c.addrs[i], "--addr", c.addrs[i]).returncode
        )
    time.sleep(2)
    c.start(3)
    c.start(4)
    time.sleep(10)
    found = census(c.http())
    advice = [
        line
        for line in c.cli("status", "--addr", c.addrs[0]).stdout.splitlines()
        if "shards have no leader" in line
    ]
    verdict(
        found == RIGHT, f"with all five nodes up, the cluster holds {found} of {RIGHT}; {advice}"
    )
