"""A file that shares rows with an earlier load of its name should be refused, however large that load was.
Each of ten small files has one row from the middle of it. With CONTROL=1 the earlier load is small too."""

from common import *

rows = 100_000 if CONTROL else 1_000_000
with Cluster(nodes=1, shards=4) as c:
    path = c.dir / "picks.csv"

    def load(numbers):
        path.write_text("".join(f"{n}\n" for n in numbers))
        return c.cli("load", path, "--no-header", "--as", "job").returncode

    assert load(range(rows)) == 0
    doubled = sum(load([-n, rows // 2 + n]) == 0 for n in range(1, 11))
    verdict(doubled == 0, f"{doubled} of 10 files loaded a row a second time")
