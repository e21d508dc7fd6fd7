"""Needs root and nft. Four nodes are cut into a chain, in which each reaches only its neighbours. Every shard keeps a majority, and a
middle node serves a count and a probe over all of a wide bag's shards. An update of that bag through the same node must be answered too.
That matters only if both ends lead a shard, so up to six chains are tried. CONTROL=1 cuts only the link between the chain's ends."""

from lib import *

if not os.environ.get("IN_NS"):
    os.execvpe(
        "unshare", ["unshare", "-n", sys.executable, *sys.argv], {**os.environ, "IN_NS": "1"}
    )
subprocess.run("ip link set lo up".split(), check=True)


def nft(*rules):
    subprocess.run(
        ["nft", "-f", "-"],
        text=True,
        check=True,
        input="\n".join(
            [
                "flush ruleset",
                "table ip t { chain i { type filter hook input priority 0;",
                *rules,
                "}",
                "}",
                "",
            ]
        ),
    )


BAGS, c = 40, Cluster(nodes=4, shards=16)
c.addrs = [a.replace("127.0.0.1", f"127.0.1.{i + 1}") for i, a in enumerate(c.addrs)]
with c:
    end = time.time() + 60
    while time.time() < end and not all(c.metric(i, "shardline_replicas") >= 11 for i in range(4)):
        time.sleep(0.5)
    for n in range(BAGS):
        c.http().must("set_bag", pattern=[f"table{n}", INT, INT], width="wide")
    stalled = []
    for chain, (a, b, d, e) in enumerate(
        [(2, 4, 1, 3), (3, 4, 2, 1), (1, 2, 3, 4), (2, 1, 4, 3), (1, 3, 4, 2), (3, 1, 2, 4)]
    ):
        time.sleep(6)
        cuts = [(a, e)] if os.environ.get("CONTROL") else [(a, e), (a, d), (b, e)]
        nft(
            *(
                f"ip saddr 127.0.1.{x} ip daddr 127.0.1.{y} drop"
                for cut in cuts
                for x, y in (cut, cut[::-1])
            )
        )
        time.sleep(4)
        stalled.clear()

        def update(n):
            h, row = c.http(b - 1), [f"table{n}", chain, INT]
            h.must("count", pattern=row, timeout_ms=10_000)
            assert h.must("rdp", pattern=row, timeout_ms=10_000)["tuple"] is None
            stalled.append(
                h.post(
                    "update",
                    kind="set",
                    pattern=row,
                    tuple=[f"table{n}", chain, 1],
                    timeout_ms=20_000,
                )[0]
                != 200
            )

        threads(BAGS, update)
        assert len(stalled) == BAGS, "a count or a probe failed"
        if any(stalled):
            break
        nft()
    verdict(
        not any(stalled),
        f"{sum(stalled)} of {BAGS} updates had no answer in 20 s, although their node served a probe of the same shards",
    )
