"""A directed pattern needs only its bag's shard (G5, G75). Two of five nodes are down, and eight bags lie on shards that serve.
`export` must write each. With CONTROL=1 it has --strict-types."""

from placed import *

with Cluster(nodes=5, shards=16) as c:
    h, (nodes, _), done = c.http(3), layout(c), []
    names = [
        name_on(c, {s for s, held in enumerate(nodes) if not {0, 1} <= held}, f"x{i}_", INT)
        for i in range(8)
    ]
    for name in names:
        h.must("out", tuples=[[name, n] for n in range(10)])
    c.kill(0)
    c.kill(1)
    c.env["SHARDLINE_ADDR"] = c.addrs[3]
    for name in names:
        assert count(c, 3, name, INT)["waiting"] == 10

    def export(i):
        try:
            done.append(
                len(
                    c.cli(
                        "export", f'("{names[i]}", ?int)', *["--strict-types"] * CONTROL, timeout=20
                    ).stdout.splitlines()
                )
            )
        except subprocess.TimeoutExpired:
            pass

    threads(8, export)
    verdict(
        done == [10] * 8,
        f"{8 - len(done)} of 8 exports of bags on serving shards had not ended after 20 s",
    )
