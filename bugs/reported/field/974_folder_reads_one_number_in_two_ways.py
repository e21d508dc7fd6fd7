"""A table with decimal commas and points for thousands comes as two files, and only the first has a fraction.
The cell 1.250 must be 1250 in both, or the load refused. CONTROL=1 has the same rows in one file."""

from lib import *
import shardline

HEADER, FIRST, SECOND = (
    "id;smiles;amount\n",
    "1;CCO;1.250\n2;CCN;2.400,5\n3;CCC;80,25\n",
    "4;CCS;1.250\n5;CCF;950\n6;CCCl;12.500\n",
)
with Cluster(nodes=1) as c, shardline.connect(c.addrs) as space:
    (c.dir / "stock").mkdir()
    for n, rows in enumerate([FIRST + SECOND] if os.environ.get("CONTROL") else [FIRST, SECOND]):
        (c.dir / f"stock/lot{n}.csv").write_text(HEADER + rows)
    r = c.cli("load", c.dir / "stock", "--as", "job")
    print(r.stderr)
    got = [t[3] for t in sorted(space.scan("job", int, str, ...))]
right = [1250, 2400.5, 80.25, 1250, 950, 12500]
verdict(
    got == right or (r.returncode and not got and "--decimal" in r.stderr),
    f"load exited with {r.returncode} and wrote {got}; the amounts are {right}",
)
