"""Needs root and nft. Calls without a time-out "outlast any outage" (docs/reference/python.md). One node of three is cut off from its peers, and connected clients
still reach all three. Their calls that change the catalog must succeed through the other two. With CONTROL=1 the clients only write tuples."""

from placed import *

own_namespaces()
import shardline

with on_own_hosts(Cluster(nodes=3, shards=8)) as c:
    layout(c)
    clients, failed, done = [shardline.connect(c.addrs[n % 3]) for n in range(27)], [], []

    def call(n):
        space, start = clients[n], time.time()
        name = "out" if CONTROL else ["set_bag", "pause", "create_space"][n // 9]
        try:
            if name == "out":
                space.out(f"job{n}", 1)
            elif name == "set_bag":
                space.set_bag(f"job{n}", int, width="ordered")
            elif name == "pause":
                space.pause(f"job{n}", int)
            else:
                space.create_space(f"space{n}")
            done.append(name)
        except shardline.ShardlineError as error:
            failed.append(name)
            say(f"{name} on node {n % 3}, after {time.time() - start:.1f} s: {error!r}")

    nft(
        "ip saddr 127.0.1.3 ip daddr { 127.0.1.1, 127.0.1.2 } drop",
        "ip daddr 127.0.1.3 ip saddr { 127.0.1.1, 127.0.1.2 } drop",
    )
    time.sleep(0.2)
    threads(27, call)
    verdict(
        len(done) == 27,
        f"{len(done)} of 27 calls succeeded, and these failed: { {name: failed.count(name) for name in sorted(failed)} }",
    )
