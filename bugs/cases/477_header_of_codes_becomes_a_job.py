"""`load` leaves out a header, or asks (docs/files.md; bug 467). A table of building blocks has the
header BB1,BB2. The load must refuse it, or make three jobs. CONTROL=1 uses the header id,name."""

import os

from harness.cluster import Cluster, verdict

HEADER = "id,name" if os.environ.get("CONTROL") else "BB1,BB2"
with Cluster(nodes=1, shards=1) as c:
    table = c.dir / "blocks.csv"
    table.write_text(f"{HEADER}\nEN1001,EN2001\nEN1002,EN2002\nEN1003,EN2003\n")
    load = c.cli("load", table, "--as", "job")
    jobs = len(c.cli("export", '("job", ?, ?)').stdout.splitlines())
    verdict(
        jobs == (0 if load.returncode else 3),
        f"3 rows made {jobs} jobs, and the load exited with {load.returncode}",
    )
