"""A bag holds 6,000 tuples ("state", id, bytes) of 200 KB each. Ten of them are replaced with
`set`, beside a light load of small requests. Right: the small requests pass within 0.15 s and
nobody is elected, as when the same tuples are replaced with a take and an `out` (CONTROL=1)."""

import os
import time

from harness.bystander import Watch
from harness.cluster import Cluster, say, verdict

import shardline

COUNT, SIZE = int(os.environ.get("COUNT", 6000)), 200_000
with Cluster(*os.environ.get("FLAGS", "").split()) as c, shardline.connect(c.addrs) as space:
    for first in range(0, COUNT, 10):
        space.out_many([("state", n, os.urandom(SIZE)) for n in range(first, first + 10)])
    time.sleep(20)  # every node has written a checkpoint
    waits = []
    with Watch(c, "ten replacements") as watch:
        time.sleep(0.5)
        for n in range(COUNT - 1000, COUNT - 990):
            began, new = time.time(), ("state", n, os.urandom(SIZE))
            if os.environ.get("CONTROL"):
                space.take("state", n, bytes)
                space.out(*new)
            else:
                space.update(shardline.set(("state", n, bytes), new))
            waits.append(time.time() - began)
            time.sleep(0.2)
    say("the replacements took", *(f"{wait:.2f}" for wait in waits))
    verdict(
        watch.longest < 0.15 and watch.elections == 0,
        f"the longest small request took {watch.longest:.2f} s; {watch.elections:.0f} elections; peak RSS {watch.peak} MiB",
    )
