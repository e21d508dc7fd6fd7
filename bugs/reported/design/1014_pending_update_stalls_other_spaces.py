"""A group's last job becomes visible once every member has ended and their effects are stored (docs/reference/guarantees.md).
Two of five nodes die. In one space, a finish updates a wide bag, and rightly waits for a part that is down. Another space then writes a group,
and finishes an earlier group's only member, all on two healthy shards. The manual lets that finish's answer wait, so it is not judged.
With CONTROL=1 the first space sends no such finish."""

from lib import *
import contextlib, shardline


def layout(c):
    look = lambda: [{c.addrs.index(a) for a in s["replicas"]} for s in c.status()["shards"]]
    for _ in range(15):
        before = look()
        time.sleep(3)
        if before == look():
            return before


with Cluster(nodes=5, shards=16) as c:
    nodes, h = layout(c), c.http(2)
    assert c.cli("space", "create", "other").returncode == 0
    a, b = [s for s in range(16) if not {0, 1} <= nodes[s]][:2]
    on = lambda space, shard, prefix: next(
        n
        for n in (f"{prefix}{i}" for i in range(999))
        if h.must("bag", space, pattern=[n, INT])["shards"][0] == shard
    )
    job, total = on("default", a, "job"), on("default", b, "total")
    last, member = on("other", a, "last"), on("other", b, "member")
    part, result, reduce = (
        on("other", a, "part"),
        on("other", b, "result"),
        on("other", a, "reduce"),
    )
    h.must("set_bag", pattern=[total, INT], width="wide")
    h.must("out", tuple=[job, 1])
    h.must("out", "other", tuples=[[part, 1]], then=[reduce, 1])
    time.sleep(2)
    c.kill(0)
    c.kill(1)
    time.sleep(4)
    if not os.environ.get("CONTROL"):

        def finish():
            with (
                contextlib.suppress(shardline.OutcomeUnknown),
                shardline.connect(c.addrs[2]).claim(job, int) as held,
            ):
                held.update(shardline.add((total, int), 1, 1, initial=(total, 0)))

        threading.Thread(target=finish, daemon=True).start()
    time.sleep(2)
    claim, got = h.must("claim", "other", pattern=[part, INT])["claim"], {}
    calls = [
        ("group", "out", dict(tuples=[[member, 1]], then=[last, 1])),
        ("finish", "finish", dict(claim=claim, tuple=[result, 1])),
        ("result", "rd", dict(pattern=[result, INT])),
        ("last job", "in", dict(pattern=[reduce, INT])),
    ]
    threads(
        len(calls),
        lambda i: got.update(
            {
                calls[i][0]: c.http(3, 25).post(
                    calls[i][1], "other", timeout_ms=12_000, **calls[i][2]
                )[0]
            }
        ),
    )
    verdict(
        got["group"] == got["last job"] == 200,
        f"within 12 s, the other space's calls on healthy shards got {got}",
    )
