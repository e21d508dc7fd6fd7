"""All files of a drain's folder must have the same columns. One int beyond 2**53 under ?float makes one file's column text.
CONTROL=1 has a small int there."""

from lib import *
import pyarrow.parquet as pq, shardline

ODD = 7 if os.environ.get("CONTROL") == "1" else 2**60 + 1
with Cluster(nodes=1, shards=4) as c, shardline.connect(c.addrs) as space:
    for results in (
        [("result", 1, 1.5)],
        [("result", 2, ODD), ("result", 3, 2.5)],
        [("result", 4, 3.5)],
    ):
        space.out_many(results)
        r = c.cli("export", '("result", ?int, ?float)', "--drain", "-o", f"{c.dir}/out/")
        say(r.returncode, r.stderr.strip())
    tables = [pq.read_table(f) for f in sorted((c.dir / "out").glob("part-*.parquet"))]
    types = [str(t.schema.field(2).type) for t in tables]

verdict(len(set(types)) == 1, f"the folder's files have these types for the score: {types}")
