"""An export of nothing but quoted text keeps its types when it is loaded under another name."""

from harness.cluster import Cluster, verdict

with Cluster(nodes=1, shards=4) as c:
    c.http().must("out", tuples=[["@hit", "2244"], ["@hit", "702"]])
    assert c.cli("export", '("@hit", ?string)', "-o", c.dir / "hits.csv").returncode == 0
    pattern = c.cli("load", c.dir / "hits.csv", "--as", "job").stdout.strip()
    verdict(pattern == '("job", ?string, ?string)', f"the export loaded as {pattern}")
