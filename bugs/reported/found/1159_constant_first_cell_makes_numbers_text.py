"""Quotes mean text only "in a file that leaves other cells without" (files.md). This file quotes every cell and has a header, so it is no
export. Its first column is the same guarded text in each row. Its numbers must load as numbers, as in 0.4. CONTROL=1 has no apostrophe."""

from lib import *

first = "ve control" if os.environ.get("CONTROL") else "'+ve control"
with Cluster(nodes=1, shards=4) as c:
    (c.dir / "plate.csv").write_text(
        f'"kind","well","signal"\n"{first}","1","0.5"\n"{first}","2","0.75"\n'
    )
    pattern = c.cli("load", c.dir / "plate.csv", "--as", "job", "--header").stdout.strip()
verdict(pattern == '("job", ?string, ?int, ?float)', pattern)
