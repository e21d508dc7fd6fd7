"""Thirty calls run one after another, each with its own argument of 5 MiB, under a quota of 50 MiB. All must succeed.
CONTROL=1 gives them the same argument."""

from lib import *
import shardline

with Cluster(nodes=1) as c, shardline.connect(c.addrs) as admin:
    os.environ["SHARDLINE_CACHE"] = str(c.dir / "cache")
    admin.create_space("team")
    admin.set_space("team", max_bytes=50 << 20)
    space, same, done, refusal = admin.space("team"), os.urandom(5 << 20), 0, ""
    with space.executor(processes=1) as executor:
        try:
            for _ in range(30):
                executor.submit(
                    len, same if os.environ.get("CONTROL") else os.urandom(5 << 20)
                ).result(60)
                done += 1
        except shardline.DiskFull:
            refusal = f"; the next was refused, with no call unfinished and {len(list(space.values()))} values kept"
verdict(done == 30, f"{done} of 30 calls succeeded{refusal}")
