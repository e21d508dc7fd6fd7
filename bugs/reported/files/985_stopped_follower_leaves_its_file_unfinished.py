"""A follower with --values has a backlog, and gets SIGTERM. The cluster is healthy.
Right: it completes its file and exits with 0, so each value that it has moved has a row.
CONTROL=1 leaves out --values."""

import pyarrow.parquet, shardline
from lib import *
# needs: pyarrow

POSES, COUNT = '("pose", ?int, ?string)', 64_000

with Cluster(shards=8) as c:
    space = shardline.connect(",".join(c.addrs))
    threads(
        64,
        lambda i: space.out_many(
            [("pose", n, space.put(b"ATOM %d\n" % n * 200)) for n in range(i, COUNT, 64)]
        ),
    )
    space.close()
    values = c.dir / "values"
    values.mkdir()
    follower = c.spawn(
        "export",
        POSES,
        "--drain",
        "--follow",
        "-o",
        f"{c.dir}/poses/",
        *([] if os.environ.get("CONTROL") else ["--values", values]),
    )
    time.sleep(1)
    follower.terminate()
    code = follower.wait(200)
    rows = sum(pyarrow.parquet.read_metadata(f).num_rows for f in c.dir.glob("poses/*.parquet"))
    moved = len(list(values.glob("[!.]*")))
    verdict(
        code == 0 and rows >= moved,
        f"exit {code}, with {moved} values moved and {rows} rows in the folder",
    )
