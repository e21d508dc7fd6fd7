"""Other shards being down never blocks a take (docs/reference/guarantees.md), and after a drain "the campaign continues" (docs/guides/sharing.md).
A space is over its quota. Two of five nodes die, which stops a shard that holds nothing, and gives shard 0 a new leader. All the results are then taken out,
so the jobs on healthy shards must start again. With CONTROL=1 only shard 0's leader dies."""

from placed import *

with Cluster(nodes=5, shards=16) as c:
    nodes, leaders = layout(c)
    dead = {
        leaders[0],
        next(
            n
            for n in range(5)
            if n not in nodes[0] and any({n, leaders[0]} <= held for held in nodes)
        ),
    }
    via, steady = (
        min(set(range(5)) - dead),
        [s for s in range(1, 16) if not dead <= nodes[s] and leaders[s] not in dead],
    )
    h, result = c.http(via), name_on(c, steady[:1], "result", STRING)
    jobs = [name_on(c, [s], "job", INT) for s in steady[1:]]
    h.must("out", tuples=[[job, 1] for job in jobs] + [[result, "x" * 100_000]] * 20)
    assert c.cli("space", "set", "default", "--max-bytes", "1MiB").returncode == 0
    time.sleep(1)
    for n in [leaders[0]] if CONTROL else sorted(dead, key=lambda n: n == leaders[0]):
        c.kill(n)
    time.sleep(3)
    for _ in range(20):
        h.must("in", pattern=[result, STRING], timeout_ms=10_000)
    time.sleep(20)
    claims = [h.post("claim", pattern=[job, INT], timeout_ms=2000) for job in jobs]
    outs = [h.post("out", tuple=[job, 2], timeout_ms=5000) for job in jobs]
    refused = lambda answers: [r for s, r in answers if s != 200]
    print(*refused(claims)[:1])
    verdict(
        not refused(claims),
        f"20 s after the space was drained to {len(jobs)} small jobs, {len(refused(claims))} claims and {len(refused(outs))} outs of {len(jobs)} were refused on healthy shards",
    )
