"""What bug 523 left. DuckDB, Polars and pandas (for a categorical column) save a table by the text column `pdb`, whose values are the codes 1e66 and 2e12.
`load` must keep them as text, or refuse. With CONTROL=1 one code is 1abc."""

from placed import *
import duckdb, pandas, polars

table = {"smiles": ["CCO", "CCN"], "pdb": ["1e66", "1abc" if CONTROL else "2e12"]}
with Cluster(nodes=1, shards=2) as c:
    frame = pandas.DataFrame(table)
    duckdb.sql(f"copy frame to '{c.dir}/duckdb' (format parquet, partition_by (pdb))")
    polars.DataFrame(table).write_parquet(c.dir / "polars", partition_by="pdb")
    frame.astype({"pdb": "category"}).to_parquet(
        c.dir / "pandas", partition_cols=["pdb"], index=False
    )
    wrong = {}
    for writer in ("duckdb", "polars", "pandas"):
        if c.cli("load", c.dir / writer, "--as", writer).returncode == 0:
            codes = [
                row[2]
                for row in c.http().must("inp", pattern=[writer, STRING, ANY], max=9)["tuples"]
            ]
            if set(codes) != set(table["pdb"]):
                wrong[writer] = codes
    verdict(not wrong, f"{len(wrong)} of 3 tables had their codes changed without a word: {wrong}")
