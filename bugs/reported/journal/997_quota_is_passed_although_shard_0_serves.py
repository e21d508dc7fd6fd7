"""A space at its quota refuses every out. The only outage that the manual excepts is that of shard 0 (docs/reference/concepts.md).
All five nodes stop, and three come back first. Shard 0 serves, and the shard with the space's tuples does not yet. An out may wait or be refused, but not be stored.
With CONTROL=1 all five come back."""

from placed import *

with Cluster(nodes=5, shards=8) as c:
    nodes, _ = layout(c)
    first = nodes[0]
    late, early = (
        [s for s in range(8) if len(nodes[s] & first) < 2],
        [s for s in range(1, 8) if len(nodes[s] & first) >= 2],
    )
    old, new, zero, via = (
        name_on(c, late, "old", STRING),
        name_on(c, early, "new", STRING),
        name_on(c, [0], "zero", INT),
        min(first),
    )
    assert c.cli("space", "set", "default", "--max-bytes", "1MiB").returncode == 0

    def fill(name):
        h = c.http(via)
        return next(
            (
                n
                for n in range(100)
                if h.post("out", tuple=[name, "x" * 50_000], timeout_ms=5000)[0] != 200
            ),
            100,
        )

    room = fill(old)
    for n in range(5):
        c.kill(n)
    for n in range(5) if CONTROL else first:
        c.start(n)
    assert until(
        lambda: c.http(via).post("rdp", pattern=[zero, INT], timeout_ms=1000)[0] == 200, 30
    ), "shard 0 did not return"
    time.sleep(5)
    more = fill(new)
    verdict(
        more == 0, f"a space that was full at {room} tuples took {more} more, while shard 0 served"
    )
