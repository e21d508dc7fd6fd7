"""A Parquet export that exits with 0 must be readable.

The footer gets two whole values of each text or bytes column for every 8 MiB of tuples. With 21,500 tuples of 1 MB it passes
4 GiB, and the four bytes that give its length wrap round. The tuples are nearly all zeros, and the export goes to a pipe of which
only the end is kept, so this needs under 2 GB of disk. Today the export needs about 6 GB of memory.
CONTROL=1 has 2,000 tuples."""

import collections, fcntl, struct
from lib import *
import pyarrow, pyarrow.parquet, shardline

COUNT = 2000 if os.environ.get("CONTROL") == "1" else 21500
KEPT = 1 << 30


def write(addrs, ids):
    with shardline.connect(addrs) as space:
        for i in ids:
            space.out("pose", i, b"%08d" % i + bytes(1_040_000))


with Cluster("--memory", "1GiB", "--log-size", "128MiB", nodes=1, shards=4) as c:
    writers = [
        multiprocessing.Process(target=write, args=(c.addrs, range(k, COUNT, 4))) for k in range(4)
    ]
    [w.start() for w in writers]
    [w.join() for w in writers]
    assert c.http().must("count", pattern=["pose", INT, {"any": "bytes"}])["waiting"] == COUNT
    say("written")
    c.env["GOMEMLIMIT"] = "5500MiB"
    export = c.spawn(
        "export", '("pose", ?int, ?bytes)', "--format", "parquet", stdout=subprocess.PIPE
    )
    fcntl.fcntl(export.stdout, fcntl.F_SETPIPE_SZ, 1 << 20)
    end, size = collections.deque(maxlen=(KEPT >> 24) + 1), 0
    while piece := export.stdout.read(1 << 24):
        end.append(piece)
        size += len(piece)
    code = export.wait()

tail = b"".join(end)
end.clear()
(stated,) = struct.unpack("<I", tail[-8:-4])
try:
    rows = pyarrow.parquet.read_metadata(pyarrow.BufferReader(tail)).num_rows
except Exception as error:
    rows = f"no ({str(error).strip()[:100]})"
verdict(
    code == 0 and rows == COUNT,
    f"export of {COUNT} tuples exited with {code} after {size >> 20} MiB, and states a footer of {stated >> 20} MiB; pyarrow finds {rows} rows",
)
