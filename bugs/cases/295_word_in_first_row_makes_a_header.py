"""`load` drops no row unasked (docs/files.md; bug 184). A file has no header, and its first
compound has a word in place of its measurement. That row must be loaded, or asked about. CONTROL=1
makes it the second row."""

import os

from harness.cluster import ANY, STRING, Cluster, say, verdict

rows = ["caffeine,6.5\n", "ibuprofen,8.1\n", "naproxen,7.2\n"]
rows.insert(1 if os.environ.get("CONTROL") else 0, "aspirin,oops\n")
with Cluster(nodes=1, shards=1) as c:
    (c.dir / "assay.csv").write_text("".join(rows))
    load = c.cli("load", c.dir / "assay.csv", "--as", "job")
    say(load.stderr)
    names = [t[1] for t in c.http().must("scan", pattern=["job", STRING, ANY])["tuples"]]
    verdict(
        "aspirin" in names or (load.returncode == 2 and not names),
        f"load exited with {load.returncode}, and stored {names}",
    )
