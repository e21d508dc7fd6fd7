"""Rows that have been loaded are not loaded again, even if a spreadsheet has saved the file under
another name (docs/files.md; bug 316). Release 0.2 loads weights such as 1,234.50, and this release
the same table with 1234.5. CONTROL=1 uses this release for both."""

import os
import subprocess

from harness.cluster import BIN, FLOAT, INT, Cluster, verdict
from harness.release import released_program

ROWS = 100
earlier = BIN if os.environ.get("CONTROL") else released_program()
with Cluster(nodes=1, shards=4) as c:
    first, saved = c.dir / "weights.csv", c.dir / "weights (1).csv"
    first.write_text("id,weight\n" + "".join(f'{n},"1,234.50"\n' for n in range(ROWS)))
    subprocess.run([earlier, "load", first, "--as", "job"], env=c.env, check=True)
    saved.write_text(first.read_text().replace('"1,234.50"', "1234.5"))
    again = c.cli("load", saved, "--as", "job")
    jobs = c.http().must("count", pattern=["job", INT, FLOAT])["waiting"]
    verdict(jobs == ROWS, f"{ROWS} rows made {jobs} jobs; the load exited with {again.returncode}")
