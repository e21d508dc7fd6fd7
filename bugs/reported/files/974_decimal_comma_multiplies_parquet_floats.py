"""A CSV file with decimal commas and a Parquet file are loaded together, with --decimal , for the sake of the first.
Right: the Parquet file's floats keep their values, or the load is refused.
CONTROL=1 leaves out --decimal."""

# needs: pyarrow
import pyarrow, pyarrow.parquet
from lib import *

with Cluster(shards=8) as c:
    (c.dir / "supplier.csv").write_text("id;weight\n1;78,11\n2;18,5\n")
    pyarrow.parquet.write_table(
        pyarrow.table({"id": [3, 4], "weight": [180.159, 46.069]}), c.dir / "own.parquet"
    )
    flags = [] if os.environ.get("CONTROL") else ["--decimal", ","]
    load = c.cli(
        "load",
        c.dir / "supplier.csv",
        c.dir / "own.parquet",
        "--as",
        "job",
        "--types",
        "int,float",
        *flags,
    )
    weights = [
        job[2]
        for job in sorted(
            map(json.loads, c.cli("scan", '("job", ?int, ?float)', "--json").stdout.splitlines())
        )
    ]
    verdict(
        weights == ([] if load.returncode else [78.11, 18.5, 180.159, 46.069]),
        f"exit {load.returncode}; the weights 78.11, 18.5, 180.159 and 46.069 are stored as {weights}",
    )
