"""Needs root and nft. Two runs of `recover` at once are safe, and an absent node serves nothing once it has found the recovered cluster (docs/reference/cluster.md).
Four nodes are cut into two sites, and each site's operator recovers at the same time. Once the link is back, only one side may confirm writes.
With CONTROL=1 the two recoveries are 9 s apart."""

from placed import *

own_namespaces()

SITES, GROUPS = (
    ((0, 1), (2, 3)),
    (60001, 60002),
)  # Each operator's command has a group ID of its own, by which it is kept to its site.
hosts = lambda site: "{ " + ", ".join(f"127.0.1.{i + 1}" for i in SITES[site]) + " }"
with on_own_hosts(Cluster(nodes=4, shards=4)) as c:
    layout(c)
    c.http().must("out", tuple=["job", 1])
    nft(
        *(
            rule
            for s in (0, 1)
            for rule in (
                f"ip saddr {hosts(s)} ip daddr {hosts(1 - s)} drop",
                f"meta skgid {GROUPS[s]} ip daddr {hosts(1 - s)} drop",
            )
        ),
        hook="output",
    )
    time.sleep(3)

    def recover(site, *flags):
        return subprocess.run(
            [BIN, "recover", "--timeout", "2s", "--addr", c.addrs[SITES[site][0]], *flags],
            group=GROUPS[site],
            capture_output=True,
            text=True,
            timeout=60,
        )

    runs = {}

    def operator(site):
        time.sleep(9 * site * CONTROL)
        runs[site] = recover(site, "--accept-loss")

    time.sleep(
        (1 - time.time()) % 4
    )  # Generations follow periods of 4 s. This keeps both plans away from a period's edge.
    threads(2, operator)
    say(
        "the recoveries exited with",
        [r.returncode for r in runs.values()],
        [r.stderr for r in runs.values()],
    )
    assert any(r.returncode == 0 for r in runs.values())
    time.sleep(5)
    nft()
    time.sleep(30)
    a, b = c.http(0), c.http(2)
    takes = [h.post("inp", pattern=["job", INT], timeout_ms=3000) for h in (a, b)].count(
        (200, {"tuple": ["job", 1]})
    )
    missed = sum(
        w.post("out", tuple=["result", n], timeout_ms=3000)[0] == 200
        and r.post("rdp", pattern=["result", n], timeout_ms=3000) == (200, {"tuple": None})
        for n, (w, r) in enumerate([(a, b), (b, a)])
    )
    print(c.cli("status", "--addr", c.addrs[2], "--timeout", "5s").stdout)
    verdict(
        takes < 2 and not missed,
        f"30 s after the link returned, one tuple was taken {takes} times, and {missed} of 2 confirmed outs were 'none' at the other site",
    )
