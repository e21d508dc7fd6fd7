"""A group's last job appears "before a `wait` for the members returns" (docs/reference/concepts.md). A job's finish writes a group while the last job's shard is down.
That shard returns, and the finish's own shard goes down. The members finish. `wait` may go on waiting, but once it returns, the last job must be there.
With CONTROL=1 the finish's shard stays up."""

from placed import *

with Cluster(nodes=5, shards=8) as c:
    nodes, _ = layout(c)
    on = lambda *held: {s for s, have in enumerate(nodes) if have == set(held)}
    parent, member, last = (
        name_on(c, on(2, 3, 4), "ligand", INT),
        name_on(c, on(1, 2, 3), "relax", INT),
        name_on(c, on(0, 1, 2), "choose", INT),
    )
    h = c.http(2)
    h.must("out", tuple=[parent, 1])
    claim = h.must("claim", pattern=[parent, INT], lease_ms=120_000)["claim"]
    c.kill(0)
    c.kill(1)
    time.sleep(1)
    say(
        "the finish:",
        h.post(
            "finish",
            claim=claim,
            tuples=[[member, n] for n in range(3)],
            then=[last, 1],
            id="split-1",
            timeout_ms=3000,
        ),
    )
    if not CONTROL:
        c.kill(3)
        c.kill(4)
    c.start(0)
    c.start(1)
    for _ in range(3):
        status, job = h.post("claim", pattern=[member, INT], timeout_ms=20_000)
        if status != 200:
            verdict(not CONTROL, "the members have not appeared without their last job")
        h.must("finish", claim=job["claim"])
    if CONTROL:
        time.sleep(3)
    waited = h.post("wait", pattern=[member, INT], timeout_ms=10_000)[0]
    seen = h.must("rdp", pattern=[last, INT])["tuple"]
    both = h.post("wait", pattern=[last, INT], after=[[member, INT]], timeout_ms=2000)[0]
    verdict(
        waited != 200 or seen,
        f"the wait for the members gave {waited}, a probe for the last job then gave {seen}, and a wait for both stages gave {both}",
    )
