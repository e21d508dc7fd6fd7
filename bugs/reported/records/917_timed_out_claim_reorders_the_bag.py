"""A claim that ends with a time-out has changed nothing, and a slow parameter never loses a claim.
Two of five nodes are down, so the parameter's shard has no majority, while the jobs' shard serves. Python claims with that parameter and a time-out.
It may get its job, or a time-out. After a time-out, job 1 must still be the oldest, and a watch must not give it again.
With CONTROL=1 no node is down."""

from lib import *
import shardline


def layout(c):
    for _ in range(20):
        look = lambda: [{c.addrs.index(a) for a in s["replicas"]} for s in c.status()["shards"]]
        before = look()
        time.sleep(3)
        if before == look():
            return before


with Cluster(nodes=5, shards=16) as c:
    h, nodes = c.http(2), layout(c)
    name = lambda prefix, is_lost: next(
        n
        for n in (f"{prefix}{i}" for i in range(999))
        if ({0, 1} <= nodes[h.must("bag", pattern=[n, INT])["shards"][0]]) == is_lost
    )
    job, param = name("job", False), name("param", True)
    h.must("out", tuples=[[job, n] for n in (1, 2, 3)] + [[param, 7]])
    seen = h.must("watch", pattern=[job, INT])
    assert len(seen["tuples"]) == 3
    space = shardline.connect(c.addrs[2])
    space.count(job, int)
    if not os.environ.get("CONTROL"):
        c.kill(0)
        c.kill(1)
    h.must("count", pattern=[job, INT])
    try:
        got = space.claim(job, int, reads=[(param, int)], timeout=1)
        verdict(got.tuple[1] == 1, f"the claim gave {got.tuple}")
    except shardline.Timeout as error:
        say("the claim raised Timeout:", error)
    except shardline.OutcomeUnknown as error:
        verdict(True, f"the claim said that it may have changed something: {error}")
    again = h.post("watch", pattern=[job, INT], cursor=seen["cursor"], timeout_ms=1000)[1].get(
        "tuples", []
    )
    order = [h.must("in", pattern=[job, INT], timeout_ms=20000)["tuple"][1] for _ in range(3)]
    verdict(
        order == [1, 2, 3] and not again,
        f"after the time-out the jobs came in the order {order}, and the watch gave {len(again)} again",
    )
