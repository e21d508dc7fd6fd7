"""A refusal changes nothing (guarantees.md), and a request may have 262,144 tuples and 4 MiB (limits.md).
A keyed space has a quota of 8 MiB. A group of 260,000 members and 3.4 MiB is written, and cancelled if that succeeds. That is done
three times. The space is then empty, so a write of 2.5 MB must fit. With CONTROL=1 the group has 100,000 members."""

from lib import *
import shardline

with Cluster(shards=16) as c:
    admin = shardline.connect(c.addrs)
    admin.create_space("screen", {"relax": 1})
    admin.set_space("screen", max_bytes=8 << 20)
    space, refusals = admin.space("screen"), 0
    members = [("relax", n, "C") for n in range(100_000 if os.environ.get("CONTROL") else 260_000)]
    for _ in range(3):
        try:
            space.group(members, then=("choose", 1))
        except shardline.Refused as error:
            refusals += 1
            print(repr(error))
        space.cancel("choose", int)
        space.cancel("relax", int, str)
    time.sleep(5)
    size = admin.usage()["screen"].bytes
    status, reply = c.http().post("out", "screen", tuples=[["note", "x" * 500_000]] * 5)
verdict(
    status == 200,
    f"{refusals} of 3 groups were refused; `space list` gives {size} bytes, and a write of 2.5 MB gets {status} {reply}",
)
