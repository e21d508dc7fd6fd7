"""Frames that Arrow cannot hold, and frames that are loaded again."""

import duckdb
import pandas
import pytest

import shardline

ODD_CELLS = {
    "objects": [object(), object()],
    "mixed": [12.5, ">10000"],
    "huge": [2**70, 1],
    "complex": [1j, 2j],
    "sparse": pandas.arrays.SparseArray([0, 1]),
    "surrogate": pandas.Series(["\udcff", "a"], dtype=object),
}


@pytest.mark.parametrize("kind", ODD_CELLS)
def test_only_the_picked_columns_must_be_fields(space, kind):
    frame = pandas.DataFrame({"odd": ODD_CELLS[kind], "ID": ["a", "b"], "n": [1, 2]})
    frame, before = frame.set_index("n"), frame.dtypes["odd"]
    for columns in None, ["ID", "odd"], [1]:
        with pytest.raises(shardline.Invalid, match="not a table of fields"):
            space.load(frame, "job", columns=columns)
    for name, columns in ("named", ["n", "id"]), ("numbered", [3, 2]):
        space.load(frame, name, columns=columns)
        assert list(space.scan(name, int, str)) == [(name, 1, "a"), (name, 2, "b")]
    assert frame.dtypes["odd"] == before


@pytest.mark.parametrize("index", [["odd"], ["odd", "n"], ["n"]])
def test_an_index_or_a_near_namesake_that_is_not_picked_may_be_odd(space, index):
    cells = {"odd": ODD_CELLS["mixed"], "id": ODD_CELLS["objects"], "ID": ["a", "b"], "n": [1, 2]}
    frame = pandas.DataFrame(cells).set_index(index)
    for columns in ["ID", "odd"], ["id"]:
        with pytest.raises(shardline.Invalid, match="not a table of fields"):
            space.load(frame, "job", columns=columns)
    space.load(frame, "job", columns=["n", "ID"])
    assert list(space.scan("job", int, str)) == [("job", 1, "a"), ("job", 2, "b")]
    assert frame.index.get_level_values(0).tolist() == cells[index[0]]


def test_twin_columns_are_refused_only_if_picked(space):
    frame = pandas.DataFrame([["a", 1, 2]], columns=["id", "x", "x"])
    for columns in None, ["id", "x"]:
        with pytest.raises(shardline.Invalid, match="Duplicate column names"):
            space.load(frame, "job", columns=columns)
    assert space.read(*space.load(frame, "job", columns=["id"]).pattern) == ("job", "a")


def test_a_query_that_fails_late_is_invalid_and_writes_nothing(space):
    query = "select if(i < 3000000, i, error('went away')) as id from range(3000001) t(i)"
    with duckdb.connect() as database, pytest.raises(shardline.Invalid, match="went away"):
        space.load(database.sql(query), "job")
    assert space.count("job", int) == (0, 0, 0)


def test_a_frame_that_is_loaded_again_is_lined_up(space):
    space.load(pandas.DataFrame({"ligand": ["x"], "receptor": ["EGFR"], "dose": [0.5]}), "job")
    second = pandas.DataFrame({"dose": [2], "receptor": ["JAK2"], "ligand": ["y"]})
    pattern = space.load(second, "job", again=True).pattern
    assert list(space.scan(*pattern)) == [("job", "x", "EGFR", 0.5), ("job", "y", "JAK2", 2.0)]
