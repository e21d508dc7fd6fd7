"""It is always safe to repeat a load (C85). A recovery loses only the record of a numbered load, whose jobs are on a shard that is not listed.
A repeat must not double them. With CONTROL=1 the recovery loses nothing."""

from placed import *

with Cluster(nodes=5, shards=32) as c:
    loss = Loss(c, lagging=not CONTROL)
    library = c.dir / "jobs.csv"
    library.write_text("".join(f"mol{n}\n" for n in range(1000)))
    bags = {}
    for space in (
        f"s{n}" for n in range(30)
    ):  # The record of loads has another shard in each space.
        c.cli("space", "create", space)
        bags[space] = name_on(c, loss.sound, "job", INT, STRING, space=space)
    load = lambda space: c.cli(
        "load", library, "--no-header", "--number", "--as", bags[space], "--space", space
    )
    with loss:
        assert all(load(space).returncode == 0 for space in bags)
    for space in bags:
        load(space)
    jobs = [count(c, 3, bag, INT, STRING, space=space)["waiting"] for space, bag in bags.items()]
    verdict(
        set(jobs) == {1000},
        f"after repeating a load of 1,000 rows, {jobs.count(2000)} of 30 spaces have 2,000 jobs, and {jobs.count(1000)} have 1,000",
    )
