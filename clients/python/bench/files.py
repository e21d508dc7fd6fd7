"""Time loads, exports and drains on three new nodes, and check every row by its hash.

    taskset -c 6-11 python bench/files.py ../../bin/shardline --server-cpus 0-5 [NAME...]

It needs DuckDB, pandas, Polars and pyarrow, and about 5 GB of $TMPDIR.
"""

import argparse
import contextlib
import os
import resource
import shutil
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from functools import partial

import duckdb
import pandas
import polars

import shardline

PIECES = "['CC(C)','C(=O)','NCCOC','C1CC1','OCCNC','C(Cl)','C=CCN','CC(F)']"
SMILES = " || ".join(f"{PIECES}[1 + (hash(i, {k}) % 8)::int]" for k in range(10))
JOBS = f"select i as id, {SMILES} as smiles, (hash(i) % 500000) / 1000 as weight"
MOLECULES = f"select {SMILES} as smiles, 'Z' || i as name"
RESULTS = "select i // 22 as id, i % 22 as pose, hash(i) / -1e18 as score"
SMI = "(format csv, delimiter ' ', header false)"
RESULT = '("result", ?int, ?int, ?float)'


def digest(rows: duckdb.DuckDBPyRelation, first: int = 0) -> object:
    columns = ", ".join(rows.columns[first:])
    return rows.aggregate(f"count(*), sum(hash({columns}))").fetchall()


class Bench:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options, self.space = options, shardline.connect()

    def run(self, *arguments: str) -> None:
        subprocess.run([self.options.program, *arguments], check=True, capture_output=True)

    def wants(self, name: str) -> bool:
        return not self.options.names or any(part in name for part in self.options.names)

    @contextlib.contextmanager
    def timed(self, name: str, rows: int) -> Iterator[None]:
        start, cpu = time.perf_counter(), sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
        yield
        seconds = time.perf_counter() - start
        cores = (sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - cpu) / seconds
        print(f"{name:16}{rows / seconds / 1e6:7.2f} M/s{seconds:8.3f} s{cores:5.1f} cores")

    def load(self, name: str, query: str, source: Callable[[str], object]) -> None:
        if not self.wants(f"load {name}"):
            return
        query += f" from range({self.options.rows}) t(i)"
        rows = source(query)
        self.space.empty_space("default")
        with self.timed(f"load {name}", self.options.rows):
            pattern = self.space.load(rows, "job").pattern
        assert digest(duckdb.from_arrow(self.space.table(*pattern)), 1) == digest(duckdb.sql(query))

    def export(self, name: str, read: Callable[[], duckdb.DuckDBPyRelation]) -> None:
        if not self.wants(name):
            return
        rows = 4 * self.options.rows
        if not os.path.exists("results.parquet"):
            saved("results.parquet", "", f"{RESULTS} from range({rows}) t(i)")
        if not self.space.count("result", int, int, float).waiting:
            self.space.empty_space("default")
            self.run("load", "results.parquet", "--as=result")
        with self.timed(name, rows):
            found = read()
        assert digest(found, 1) == digest(duckdb.read_parquet("results.parquet"))

    def written(self, path: str, *flags: str) -> duckdb.DuckDBPyRelation:
        self.run("export", RESULT, f"--output={path}", *flags)
        return duckdb.read_parquet(path + "*.parquet" * path.endswith("/"))

    def all(self) -> None:
        for kind, query, how in [
            ("csv", JOBS, ""),
            ("jsonl", JOBS, "(format json)"),
            ("smi", MOLECULES, SMI),
            ("smi.gz", MOLECULES, SMI),
            ("parquet", JOBS, ""),
        ]:
            self.load(kind, query, partial(saved, f"jobs.{kind}", how))
        self.load("results", RESULTS, partial(saved, "jobs.parquet", ""))
        self.load("pandas", RESULTS, lambda query: pandas.DataFrame(duckdb.sql(query).fetchnumpy()))
        self.load("Polars", JOBS, lambda query: polars.DataFrame(duckdb.sql(query)))
        self.load("DuckDB", RESULTS, duckdb.sql)
        self.export("export parquet", partial(self.written, "copy.parquet"))
        self.export("table", lambda: duckdb.from_arrow(self.space.table("result", int, int, float)))
        self.export("drain parquet", partial(self.written, "drained.parquet", "--drain"))
        self.export("drain folder", partial(self.written, "drained/", "--drain"))


def saved(path: str, how: str, query: str) -> str:
    duckdb.sql(f"copy ({query}) to '{path}' {how}")
    os.sync()  # or the nodes' syncs would wait for this file
    return path


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=lambda name: os.path.abspath(shutil.which(name) or name))
    parser.add_argument("names", nargs="*", help="run only the rows whose names have these words")
    parser.add_argument("--rows", type=int, default=10_000_000, help="exports have four times this")
    parser.add_argument("--server-cpus")
    parser.add_argument("--port", type=int, default=7400)
    options = parser.parse_intermixed_args()
    os.environ.update(SHARDLINE_BIN=options.program, SHARDLINE_ADDR=f"127.0.0.1:{options.port}")
    pin = ["taskset", "-c", options.server_cpus] if options.server_cpus else []
    with tempfile.TemporaryDirectory() as folder:
        os.chdir(folder)
        serve = [*pin, options.program, "dev", "--nodes=3", f"--port={options.port}", "--data=data"]
        with subprocess.Popen(serve, stdout=subprocess.PIPE, text=True) as cluster:
            try:
                assert any(line.startswith("ready") for line in cluster.stdout or ())
                Bench(options).all()
            finally:
                cluster.terminate()


if __name__ == "__main__":
    main()
