"""After a recovery, a load that is run again "writes the rows that were lost. It refuses if their bag is keyed or has been wide" (cluster.md,
C85). A recovery takes back a wide bag's home and the record of its load, while most rows survive on other shards.
A repeat must refuse, or leave each row once. With CONTROL=1 the recovery loses nothing."""

from placed import *

with Cluster(nodes=5, shards=32) as c:
    loss, bags, library = Loss(c, lagging=not CONTROL), {}, c.dir / "jobs.csv"
    library.write_text("".join(f"{n},{'x' * 400}\n" for n in range(3000)))
    for space in (
        f"s{n}" for n in range(24)
    ):  # The record of loads has another shard in each space.
        c.cli("space", "create", space)
        bags[space] = name_on(c, loss.back, "job", INT, STRING, space=space)
        c.http().must("set_bag", space, pattern=[bags[space], INT, STRING], width="wide")
    load = lambda space: c.cli(
        "load", library, "--no-header", "--as", bags[space], "--space", space
    )
    with loss:
        assert all(load(space).returncode == 0 for space in bags)
    jobs = [
        count(c, 3, bag, INT, STRING, space=space)["waiting"]
        for space, bag in bags.items()
        if load(space).returncode == 0
    ]
    doubled = [n for n in jobs if n > 3000]
    verdict(
        not doubled,
        f"{len(jobs)} of 24 repeats of a load of 3,000 rows succeeded, and these left more jobs: {doubled}",
    )
