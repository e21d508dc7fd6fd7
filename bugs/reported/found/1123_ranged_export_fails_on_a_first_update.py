"""An export sees each row once while rows are updated, and release 0.4 does so here. A table of ints gets its first update, a plain add
of 1, during an export with a range to a pipe. No float is ever stored. CONTROL=1 also updates a row before the export."""

from lib import *

with Cluster(nodes=1, shards=4) as c:
    h, ROWS = c.http(), 30_000
    h.must("out", tuples=[["total", f"k{i}", 1] for i in range(ROWS)])
    add = lambda: h.must("update", kind="add", pattern=["total", "k5", INT], field=2, delta=1)
    if os.environ.get("CONTROL"):
        add()
    p = c.spawn("export", '("total", ?string, ?int>=1)', stdout=subprocess.PIPE, text=True)
    p.stdout.readline()
    add()
    rows, code = 1 + len(p.stdout.readlines()), p.wait()
verdict(
    code == 0 and rows == ROWS, f"the export gave {rows} of {ROWS} rows, and exited with {code}"
)
