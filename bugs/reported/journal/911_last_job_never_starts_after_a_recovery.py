"""A group's last job becomes visible once every member has ended (docs/reference/guarantees.md). A recovery takes the last job's shard back
past the report of one member, whose own shard is not listed. All members finish, so the last job must appear, or be parked with an error.
With CONTROL=1 the same recovery loses no write."""

from placed import *

with Cluster(nodes=5, shards=8) as c:
    loss, h = Loss(c, lagging=not CONTROL), c.http(3)
    member, last, result = (
        name_on(c, loss.sound, "relax", INT),
        name_on(c, loss.back, "choose", INT),
        name_on(c, loss.sound, "energy", INT),
    )
    h.must("out", tuples=[[member, n] for n in range(20)], then=[last, 1])

    def run(jobs):
        for _ in range(jobs):
            job = h.must("claim", pattern=[member, INT], timeout_ms=20_000)
            h.must("finish", claim=job["claim"], tuple=[result, job["tuple"][1]])

    with loss:
        run(1)
    run(19)
    worker = c.spawn("work", f'("{last}", ?int)', "--until-done", "--", "true")
    ended = until(lambda: worker.poll() is not None, 40)
    verdict(
        ended,
        f"with {count(c, 3, result, INT)['waiting']} of 20 results stored and the members at {count(c, 3, member, INT)}, "
        f"the last job's worker {'ended' if ended else 'still waited after 40 s'}; the last job: {count(c, 3, last, INT)}",
    )
