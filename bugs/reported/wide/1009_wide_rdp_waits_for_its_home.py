"""A directed pattern on a wide bag "is treated as an open one over those shards", and only "a probe that finds no match" needs them all
(guarantees.md, "Wide bags"). The bag's home is down, and thousands of matches are on healthy parts. `rd` and `inp` get one,
and so does an `rdp` with an open pattern. CONTROL=1 stops a part instead of the home."""

from lib import *
import itertools

with Cluster(nodes=5, shards=8) as c:
    h, pattern = c.http(), ["job", INT, STRING]
    home = h.must("set_bag", pattern=pattern, width="wide")["shards"][0]
    time.sleep(3)
    replicas = {s["id"]: {c.addrs.index(a) for a in s["replicas"]} for s in c.status()["shards"]}
    stops = lambda pair: {shard for shard, nodes in replicas.items() if set(pair) <= nodes}
    dead = next(
        pair
        for pair in reversed(list(itertools.combinations(range(5), 2)))
        if stops(pair) and (home in stops(pair)) != bool(os.environ.get("CONTROL"))
    )
    writer, reader, other = (c.http(i) for i in range(5) if i not in dead)
    for k in range(24):
        writer.must(
            "out", tuples=[["job", 1000 * k + i, "x" * 70] for i in range(1000)], id=f"jobs-{k}"
        )
        time.sleep(0.02)
    for i in dead:
        c.kill(i)
    time.sleep(3)
    say(f"the home is shard {home}; shards {sorted(stops(dead))} are down")
    for op, asked in ("rd", pattern), ("inp", pattern), ("rdp", [STRING, INT, STRING]):
        assert reader.must(op, pattern=asked, timeout_ms=15000)["tuple"]
    began = time.time()
    status, reply = reader.post("rdp", pattern=pattern, timeout_ms=15000)
    took = time.time() - began
verdict(
    status == 200 and reply["tuple"] is not None,
    f"after {took:.1f} s the rdp ended with {'a match' if status == 200 else reply['error']['code']}",
)
