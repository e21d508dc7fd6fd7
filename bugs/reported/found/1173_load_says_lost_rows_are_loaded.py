"""A load that succeeds has loaded its rows, and is safe to repeat (C85). A recovery loses a library's jobs, so the operator repeats its load.
That must write them or refuse. With CONTROL=1 the recovery loses nothing."""

from placed import *

with Cluster(nodes=5, shards=32) as c:
    loss = Loss(c, lagging=not CONTROL)
    library = c.dir / "jobs.csv"
    library.write_text("".join(f"{n},mol{n}\n" for n in range(1000)))
    bags = {}
    for space in "abcd":  # The record of loads has another shard in each space.
        c.cli("space", "create", space)
        bags[space] = name_on(c, loss.back, "job", INT, STRING, space=space)
    load = lambda space: c.cli(
        "load", library, "--no-header", "--as", bags[space], "--space", space
    )
    with loss:
        assert all(load(space).returncode == 0 for space in bags)
    wrong = 0
    for space, bag in bags.items():
        r, jobs = load(space), count(c, 3, bag, INT, STRING, space=space)["waiting"]
        say(r.returncode, r.stderr.strip(), f"({jobs} jobs)")
        wrong += r.returncode == 0 and jobs != 1000
    verdict(
        not wrong, f"in {wrong} of 4 spaces, the repeated load succeeded and left the jobs missing"
    )
