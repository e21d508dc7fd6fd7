"""On one shard the oldest free match is taken first, and none of a higher priority is passed over (P37, P82).
There is no fault, and one request at a time. Open takes have just timed out, so their gateways still have
Reserves waiting, and are offered the next tuples for nobody. An open `inp` then gets a later tuple first.
With CONTROL=1 there are no earlier takes. URGENT=1 writes one urgent tuple and looks only at priorities."""

import contextlib
import os
import random
import time

from harness.cluster import Cluster, verdict

import shardline

urgent, most = os.environ.get("URGENT"), int(os.environ.get("MAX", "4"))
with Cluster(shards=2) as c:
    spaces = [shardline.connect(addr) for addr in c.addrs]
    wrong, takes, turn, end = 0, 0, 0, time.time() + 60
    while time.time() < end and wrong < 3:
        turn += 1
        for space in [] if os.environ.get("CONTROL") else spaces:
            with contextlib.suppress(shardline.Timeout):
                space.take(str, turn, random.randrange(4), int, timeout=0.003)
        space = random.choice(spaces)
        left = [(random.choice("abcd"), turn, random.randrange(4), n) for n in range(10)]
        if urgent:
            left = [("a", turn, 8, 0), ("a", turn, 9, 1)]
            space.out_many(left)
            left.insert(0, ("a", turn, random.randrange(4), 2))
            space.out_many(left[:1], priority=5)
        else:
            space.out_many(left)
        while left:
            batch, takes = space.try_take_many(str, turn, int, int, limit=most), takes + 1
            assert batch
            for got in batch:
                due = next(t for t in left if t[0] == got[0])
                if due != tuple(got) and (not urgent or due[3] == 2):
                    wrong += 1
                    print(batch, "passes over", due)
                left.remove(tuple(got))
    verdict(wrong == 0, f"{wrong} tuples were out of order in {takes} takes")
