"""What no node can tell from old disks; see journal/branches.md. An upgrade is tried on copies of
an earlier release's folders, at the same addresses, while the original is stopped. At the
original's first start after that, one used copy runs in place of its third node. Right: the
original keeps exactly its own tuples (P1, P5, P103). CONTROL=1 begins with this release."""

import os
import shutil
import time

from harness.cluster import Cluster, verdict
from harness.rehearsal import census, rehearse, write
from harness.release import released_program

RIGHT = {"job": 100, "rehearsed": 0}
ORIGINAL, COPY = (0, 1, 2), (3, 4, 5)


def one_round():
    bins = {} if os.environ.get("CONTROL") else dict.fromkeys(ORIGINAL, released_program())
    with Cluster(shards=8, bins=bins) as c:

        def start(nodes):
            for i in nodes:
                c.start(i)
            return c.ready(6)

        def stop(nodes):
            for i in nodes:
                c.kill(i)

        write(c.http(), "job", 100)
        stop(ORIGINAL)
        c.bins.clear()
        for i in ORIGINAL:
            shutil.copytree(c.folder(i), c.folder(i + 3))
        for _ in range(3):
            start(COPY)
            rehearse(c.http())
            stop(COPY)
        start((0, 1, 5))
        time.sleep(2)
        stop((0, 1, 5))
        start(ORIGINAL)
        return census(c.http(), RIGHT)


found = one_round()
verdict(found == RIGHT, f"the original, alone again, holds {found}; its own clients left {RIGHT}")
