"""A space that holds its quota refuses every out (docs/reference/concepts.md, "Quotas"). An outage of some shards must not lift that
on the others: they may refuse a write or let it wait. The space is filled, all five nodes are killed, and three come back.
With CONTROL=1 all five come back."""

from lib import *

QUOTA, ROW, BAGS = 4 << 20, "x" * 200_000, 48
with Cluster(nodes=5) as c:
    time.sleep(5)
    assert c.cli("space", "set", "default", "--max-bytes", QUOTA).returncode == 0

    def fill(name, node):
        h = c.http(node, 20)
        return next(
            (n for n in range(60) if h.post("out", tuple=[name, ROW], timeout_ms=6000)[0] != 200),
            60,
        )

    say("the space took", fill("result", 0), "rows of 200 KB")
    assert all(fill(f"bag{i}", i) == 0 for i in range(BAGS)), (
        "a full space took a row with no fault"
    )
    late = [] if os.environ.get("CONTROL") else c.status()["shards"][0]["replicas"][1:]
    for i in range(5):
        c.kill(i)
    back = [i for i in range(5) if c.addrs[i] not in late]
    for i in back:
        c.start(i)
    time.sleep(8)
    taken = {}
    threads(BAGS, lambda i: taken.update({i: fill(f"bag{i}", back[i % len(back)])}))
    rows = sum(taken.values())
    verdict(
        rows == 0,
        f"the full space took {rows} more rows, which is {rows * len(ROW) / QUOTA:.1f} times its quota",
    )
