"""While shard 0 is down, only "writes that need more room wait" (concepts.md, "Quotas"). Thirty clients' updates of 40 kB, with two patterns
that overlap, wait for room in a healthy part of a wide bag. A finish that adds to another sum there must be confirmed within 1 s.
CONTROL=1 leaves out the clients' updates."""

from placed import *
import itertools, shardline, shardline.updates

with Cluster(nodes=5, shards=8) as c:
    c.http().call("PATCH", "/v1/spaces/default", {"max_bytes": 1 << 30})
    nodes, _ = layout(c)
    stops = lambda pair: {shard for shard, held in enumerate(nodes) if set(pair) <= held}
    dead = min(
        (pair for pair in itertools.combinations(range(5), 2) if 0 in stops(pair)),
        key=lambda pair: len(stops(pair)),
    )
    via, healthy = min(set(range(5)) - set(dead)), set(range(8)) - stops(dead)
    SUM, JOB, h = (
        name_on(c, healthy, "s", INT, INT, STRING),
        name_on(c, healthy, "j", INT),
        c.http(via),
    )
    pattern = lambda key: [SUM, key, INT, STRING]
    h.must("set_bag", pattern=pattern(INT), width="wide")
    time.sleep(2)
    with shardline.connect(c.addrs) as space:
        for key in range(12):
            space.out_many(
                [(SUM, key, 0, ""), (SUM, key + 100, 0, "a")] + [(SUM, -1, 0, "")] * 6000
            )
            time.sleep(0.05)
    h.must("out", tuples=[[JOB, i] for i in range(24)])
    time.sleep(3)
    for i in dead:
        c.kill(i)
    time.sleep(5)
    keys = []
    threads(
        12,
        lambda key: (
            c.http(via).post("rdp", pattern=pattern(key), timeout_ms=2000)[0] == 200
            and keys.append(key)
        ),
    )
    key = max(keys)
    grow = lambda n: shardline.connect(c.addrs[via]).update(shardline.updates.set((SUM, key, int if n % 2 else 0, str), (SUM, key, 0, "x" * 40_000)), timeout=50)
    for n in range(0 if CONTROL else 30):
        threading.Thread(target=grow, args=(n,), daemon=True).start()
        time.sleep(0.05)
    claim = h.must("claim", pattern=[JOB, INT], lease_ms=60_000)["claim"]
    status, _ = h.post(
        "finish",
        claim=claim,
        timeout_ms=1000,
        updates=[
            dict(
                kind="add",
                pattern=pattern(key + 100),
                field=2,
                delta=1,
                initial=[SUM, key + 100, 0, ""],
            )
        ],
    )
    verdict(status == 200, f"the finish was answered with status {status}")
