"""A quota keeps one space from filling everybody's disks (docs/guides/sharing.md). This is the last entry of docs/known-issues.md, which has no case.
Two of five nodes die, and shard 0 with them. The space may refuse writes or make them wait, but must not take over 1.25 times its quota.
With CONTROL=1 two nodes die that leave shard 0 up."""

from placed import *

with Cluster(nodes=5, shards=64) as c:
    nodes, _ = layout(c)
    dead = set(range(5)) - nodes[0] if CONTROL else set(sorted(nodes[0])[:2])
    via = min(set(range(5)) - dead)
    names = [name_on(c, [s], "result", STRING) for s in range(64) if not dead <= nodes[s]]
    assert c.cli("space", "set", "default", "--max-bytes", "1MiB").returncode == 0
    for n in dead:
        c.kill(n)
    time.sleep(4)
    stored = []

    def fill(i):
        h = c.http(via)
        stored.append(
            next(
                (
                    n
                    for n in range(50)
                    if h.post("out", tuple=[names[i], "x" * 50_000], timeout_ms=5000)[0] != 200
                ),
                50,
            )
        )

    threads(len(names), fill)
    times = sum(stored) * 50_000 / 2**20
    verdict(
        times <= 1.25, f"the space took {times:.1f} times its quota, on {len(names)} healthy shards"
    )
