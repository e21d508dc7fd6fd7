"""A repeated load "writes nothing, even if the jobs have been done since" (files.md, C85), and after a recovery only "the rows that were
lost" (cluster.md). Two numbered files are loaded and all their jobs are taken, on a shard that loses nothing. A recovery loses the
records of both loads. Repeating the second must write nothing or refuse. With CONTROL=1 the recovery loses nothing."""

from placed import *

with Cluster(nodes=5, shards=32) as c:
    loss, bags = Loss(c, lagging=not CONTROL), {}
    for name in "ab":
        (c.dir / f"{name}.csv").write_text("".join(f"{name}{n}\n" for n in range(500)))
    for space in (
        f"s{n}" for n in range(30)
    ):  # The record of loads has another shard in each space.
        c.cli("space", "create", space)
        bags[space] = name_on(c, loss.sound, "job", INT, STRING, space=space)
    load = lambda space, file: c.cli(
        "load", c.dir / file, "--no-header", "--number", "--as", bags[space], "--space", space
    )
    with loss:
        for space, bag in bags.items():
            assert load(space, "a.csv").returncode == load(space, "b.csv").returncode == 0
            while count(c, 3, bag, INT, STRING, space=space)["waiting"]:
                c.http(3).must("inp", space, pattern=[bag, INT, STRING], max=1000)
    for space in bags:
        load(space, "b.csv")
    jobs = [count(c, 3, bag, INT, STRING, space=space)["waiting"] for space, bag in bags.items()]
    verdict(
        not any(jobs),
        f"in {jobs.count(500)} of 30 spaces, 500 jobs that were done and not lost wait again",
    )
