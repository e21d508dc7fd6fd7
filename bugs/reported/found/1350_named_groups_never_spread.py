"""A wide bag's "new tuples are spread over many shards", except a client's first `out` and small named ones.
One client writes 40 named groups of 6,000 jobs to a bag that is set wide. With CONTROL=1 they have no names."""

from lib import *
import shardline

with Cluster(shards=16) as c:
    h, space = c.http(), shardline.connect(c.addrs[0])
    h.must("set_bag", pattern=["job", INT, INT], width="wide")
    time.sleep(2)
    space.out("job", -1, 0)
    for g in range(40):
        jobs = [("job", g, i * 7919 % 99991) for i in range(6000)]
        space.group(jobs, ("reduce", g), id=None if os.environ.get("CONTROL") else f"group-{g}")
    h.must(
        "set_bag", pattern=["job", INT, INT], width="ordered"
    )  # The bag leaves those shards that have none of its tuples.
    time.sleep(5)
    shards = len(h.must("bag", pattern=["job", INT, INT])["shards"])
    verdict(
        shards > 1,
        f"{space.count('job', int, int).waiting} jobs of a wide bag lie on {shards} of 16 shards",
    )
