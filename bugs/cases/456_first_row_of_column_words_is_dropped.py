"""`load` drops no row of data unasked (docs/reference/files.md; bug 433). A table has no header, and its first
row is sugar, with the remark rt for its number. The load must refuse it, or make three jobs.
CONTROL=1 uses the remark timeout."""

import os

from harness.cluster import Cluster, verdict

REMARK = "timeout" if os.environ.get("CONTROL") else "rt"
with Cluster(nodes=1, shards=1) as c:
    table = c.dir / "times.csv"
    table.write_text(f"sugar,{REMARK}\ncaffeine,60\nibuprofen,80\n")
    load = c.cli("load", table, "--as", "job")
    jobs = len(c.cli("export", '("job", ?, ?)').stdout.splitlines())
    verdict(
        jobs == (0 if load.returncode else 3),
        f"3 rows made {jobs} jobs, and the load exited with {load.returncode}",
    )
