"""Loads of many files, and drains."""

import asyncio
import glob
import sys

import duckdb
import pandas
import polars
import pytest

import shardline
from support import eventually

JOB = ("job", int, str)
RESULT = ("result", int, float)
NAMES = ["kind", "id", "score"]


def test_folders_patterns_and_lists_load_once(either_api, tmp_path):
    space = either_api
    for n in range(4):
        (tmp_path / f"{n}.csv").write_text(f"id,smiles\n{n},CCO\n")
    assert space.load(tmp_path / "[01].csv", "job") == (JOB, 2, 0)
    assert space.load(glob.glob(f"{tmp_path}/[12].csv"), "job") == (JOB, 2, 1)
    assert space.load(tmp_path, "job", types=[int, str], file_by_file=True) == (JOB, 4, 3)
    assert sorted(space.scan(*JOB)) == [("job", n, "CCO") for n in range(4)]
    with pytest.raises(shardline.Invalid, match="file_by_file=True needs"):
        space.load(tmp_path, "job", file_by_file=True)
    with pytest.raises(shardline.Invalid, match="no file matches"):
        space.load(tmp_path / "*.smi", "job")


def test_a_partitioned_folder_loads_with_its_columns(space, tmp_path):
    frame = pandas.DataFrame({"id": [1, 2], "target": ["abl", "egfr"]})
    frame.to_parquet(tmp_path / "pairs.parquet", partition_cols=["target"])
    space.load(tmp_path / "pairs.parquet", "job")
    assert sorted(space.scan(*JOB)) == [("job", 1, "abl"), ("job", 2, "egfr")]


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux shows who has a file open")
@pytest.mark.parametrize("source", ["", "**/*.{csv,tsv}"])
def test_the_buffered_rows_of_a_file_in_a_folder_load(space, tmp_path, source):
    with open(tmp_path / "jobs.csv", "w") as file:
        file.write("id,smiles\n1,CCO\n")
        assert space.load(tmp_path / source, "job").rows == 1


def test_a_drain_fills_a_file_or_a_folder(either_api, tmp_path):
    space, folder = either_api, tmp_path / "results"
    space.out("result", 0, -7.5)
    assert space.drain(*RESULT, to=tmp_path / "results.csv", names=NAMES) == 1
    assert (tmp_path / "results.csv").read_text() == "kind,id,score\nresult,0,-7.5\n"
    for result in ("result", 1, -11), ("result", 2, -8.5):
        space.out(*result)
        assert space.drain(*RESULT, to=folder, names=NAMES) == 1
    assert space.drain(*RESULT, to=folder, names=NAMES) == 0
    assert space.count(*RESULT).waiting == 0
    for frame in (
        pandas.read_parquet(folder),
        polars.read_parquet(folder / "*.parquet"),
        duckdb.sql(f"from '{folder}/*.parquet'").df(),
    ):
        assert list(frame["score"]) == [-11, -8.5]


def test_a_follower_runs_until_it_is_cancelled(space, shardline_cluster, tmp_path):
    def stored():
        files = sorted(glob.glob(f"{tmp_path}/*.parquet"))
        return files and duckdb.connect().read_parquet(files).fetchall()

    async def follow():
        addresses = shardline_cluster.addresses
        async with await shardline.aio.connect(addresses, space=space.name) as other:
            drain = asyncio.create_task(other.drain(*RESULT, to=tmp_path, follow=True, every=0.02))
            for count, result in enumerate(results, 1):
                await other.out(*result)
                await asyncio.to_thread(eventually, lambda n=count: stored() == results[:n])
            drain.cancel()
            with pytest.raises(asyncio.CancelledError):
                await drain

    results = [("result", 1, -7.5), ("result", 2, -9.0)]
    asyncio.run(follow())
    assert space.count(*RESULT).waiting == 0
