"""A loop that runs until done "succeeds only when no match is waiting, claimed, delayed or being loaded", and exits with 3 if it "reached its idle limit before the end"
(docs/reference/workers.md). Here its only job is a hidden last job, a delayed one, or another worker's. With CONTROL=1 the idle limit is given by --timeout."""

from placed import *

with Cluster(nodes=1, shards=2) as c:
    h = c.http()
    h.must("out", tuples=[["relax", 1]], then=["hidden", 1])
    h.must("out", tuple=["delayed", 1], delay_ms=600_000)
    h.must("out", tuple=["claimed", 1])
    h.must("claim", pattern=["claimed", INT], lease_ms=600_000)
    workers = {
        name: c.spawn(
            "work",
            f'("{name}", ?int)',
            "--until-done",
            "--timeout" if CONTROL else "--exit-when-idle",
            "2s",
            "--",
            "true",
        )
        for name in ("hidden", "delayed", "claimed")
    }
    until(lambda: all(w.poll() is not None for w in workers.values()), 15)
    codes = {name: w.poll() for name, w in workers.items()}
    verdict(0 not in codes.values(), f"with its job still to do, each worker exited with {codes}")
