"""A write may take a space at most a tenth over its quota (docs/reference/concepts.md). Shard 0 is up, and the members' shard is down, so groups wait on their way.
Their sender then gets new leaders. Once all nodes are back, the space must be within that margin. With CONTROL=1 there is no election."""

from placed import *

with Cluster(nodes=5, shards=8) as c:
    nodes, _ = layout(c)
    up = sorted(nodes[0])
    dead = set(range(5)) - nodes[0]
    member = name_on(c, [s for s in range(8) if dead <= nodes[s]], "relax", STRING)
    home = next(s for s in range(1, 8) if nodes[s] == nodes[0])
    last = name_on(c, [home], "choose", INT)
    assert c.cli("space", "set", "default", "--max-bytes", "1MiB").returncode == 0
    for n in dead:
        c.kill(n)
    time.sleep(2)
    for turn, node in enumerate([*up, None]):
        codes = []
        threads(
            30,
            lambda n: codes.append(
                c.http(up[n % 3]).post(
                    "out", tuples=[[member, "x" * 50_000]], then=[last, n], timeout_ms=2000
                )[0]
            ),
        )
        say({code: codes.count(code) for code in codes})
        if node is not None and not CONTROL:
            c.kill(node, signal.SIGTERM)
            c.start(node)
            time.sleep(4)
    for n in dead:
        c.start(n)
    assert c.ready()
    time.sleep(5)
    times = count(c, 0, member, STRING)["waiting"] * 50_000 / 2**20
    verdict(times <= 1.1, f"the space holds {times:.1f} times its quota")
