"""A group's last job is hidden until every member has finished (docs/guides/stages.md). A recovery takes the members' shard back, so
ten of twenty members run again. The last job's shard is not listed, and must still wait for the ten that have never run.
With CONTROL=1 the same recovery loses no write."""

from placed import *

with Cluster(nodes=5, shards=8) as c:
    loss, h = Loss(c, lagging=not CONTROL), c.http(3)
    member, last, result = (
        name_on(c, loss.back, "relax", INT),
        name_on(c, loss.sound, "choose", INT),
        name_on(c, loss.sound, "energy", INT),
    )
    h.must("out", tuples=[[member, n] for n in range(20)], then=[last, 1])

    def run_ten():
        for _ in range(10):
            job = h.must("claim", pattern=[member, INT], timeout_ms=20_000)
            h.must("finish", claim=job["claim"], tuple=[result, job["tuple"][1]])

    with loss:
        run_ten()
    run_ten()
    started = h.post("claim", pattern=[last, INT], timeout_ms=5000)[0] == 200
    done = len(set(c.cli("scan", f'("{result}", ?int)').stdout.splitlines()))
    verdict(
        not started or done == 20,
        f"the last job {'started' if started else 'stayed hidden'} when {done} of its 20 members had a result, and {count(c, 3, member, INT)['waiting']} were waiting",
    )
