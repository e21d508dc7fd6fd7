"""The lowest and highest value that a Parquet export records for a row group must bound its numbers, or be left out.

Query engines skip row groups by them. If a group's first page has only NaN, both are NaN for the whole group,
and DataFusion then finds no row for `score < -9`. CONTROL=1 puts the failed results last."""

import math
from lib import *
import pyarrow.compute as pc, pyarrow.parquet as pq, shardline

FAILED = range(160000, 200000) if os.environ.get("CONTROL") == "1" else range(40000)

with Cluster(nodes=1, shards=4) as c, shardline.connect(c.addrs) as space:
    for start in range(0, 200000, 10000):
        space.out_many(
            ("result", i, math.nan if i in FAILED else -(i % 1200) / 100)
            for i in range(start, start + 10000)
        )
    path = c.dir / "results.parquet"
    assert (
        c.cli(
            "export", '("result", ?int, ?float)', "-o", path, "--names", "name,id,score"
        ).returncode
        == 0
    )
    file, hits, hidden = pq.ParquetFile(path), 0, 0
    for g in range(file.num_row_groups):
        bounds, good = (
            file.metadata.row_group(g).column(2).statistics,
            pc.sum(pc.less(file.read_row_group(g)["score"], -9)).as_py(),
        )
        hits += good
        if bounds is not None and bounds.has_min_max:
            say(
                f"row group {g} is said to have scores from {bounds.min} to {bounds.max}, and has {good} below -9"
            )
            hidden += 0 if bounds.min < -9 else good

verdict(
    hidden == 0,
    f"{hidden} of {hits} scores below -9 lie outside the recorded bounds of their row group",
)
