"""What may stand for a row or a column, and what counts as a batch's result."""

from collections import UserDict

import numpy
import pandas
import polars
import pyarrow
import pytest

import shardline


@pytest.mark.parametrize("row", [UserDict(a=1), frozenset("a"), pandas.DataFrame({"a": [1]})])
def test_a_row_never_stores_its_labels(space, row):
    with pytest.raises(shardline.Invalid, match="sequence of fields"):
        space.out_many([row])


@pytest.mark.parametrize("column", [pandas.DataFrame([-1.5]), UserDict(a=-1.5)])
def test_a_column_never_stores_its_labels(space, column):
    space.out("job", 1)
    options = {"batch": 2, "tries": 1, "until_done": True, "allow_parked": True}
    space.work(lambda jobs: jobs.out_columns("result", column), "job", int, **options)
    assert list(space.scan("result", ...)) == []
    [parked] = space.parked("job", int)
    assert type(column).__name__ in parked.error


def test_the_views_of_a_dict_are_columns(space):
    def score(jobs):
        scores = {n: -1.5 * n for n in jobs.column(1)}
        jobs.out_columns("result", scores.keys(), scores.values())

    space.out("job", 1)
    space.work(score, "job", int, batch=2, until_done=True)
    assert list(space.scan("result", int, float)) == [("result", 1, -1.5)]


@pytest.mark.parametrize("writes_first", [False, True])
def test_a_failed_job_does_not_hide_returned_scores(space, writes_first):
    def score(jobs):
        if writes_first:
            jobs[0].out("bad")
        jobs[0].fail("bad molecule")
        return [0.5] * len(jobs)

    space.out_many(("job", n) for n in range(4))
    with pytest.raises(shardline.Invalid, match="wrote nothing"):
        space.work(score, "job", int, batch=4, tries=1, until_done=True)
    assert sum(space.count("job", int)) == 4


def test_a_batch_whose_jobs_have_all_failed_may_return_a_value(space):
    space.out("job", 1)
    with pytest.raises(shardline.Parked):
        space.work(lambda jobs: jobs[0].fail() or 1, "job", int, batch=2, tries=1, until_done=True)


def test_top_takes_an_ellipsis_for_any(space):
    space.out_many([("t", 1.0), ("t", 2)])
    assert space.top("t", ...) == [("t", 2), ("t", 1.0)]


@pytest.mark.parametrize(
    "frame", [polars.DataFrame({"a": [1, 2], "b": [3, 4]}), pandas.DataFrame({("a", "min"): [1]})]
)
def test_a_frame_is_not_taken_for_its_rows(space, frame):
    space.out("job")
    with space.claim("job") as job:
        for write in space.out_many, job.out_many, lambda rows: job.group(rows, ["then"]):
            with pytest.raises(shardline.Invalid, match="pass its rows"):
                write(frame)
        job.out_many(numpy.array([[1, 3], [2, 4]]))
    assert sorted(space.scan(..., ...)) == [(1, 3), (2, 4)]


def test_load_lines_up_series_by_their_labels(space):
    space.load([pandas.Series({"a": 1, "b": 2}), pandas.Series({"b": 4, "a": 3})], "row")
    assert list(space.scan("row", int, int)) == [("row", 1, 2), ("row", 3, 4)]
    with pytest.raises(shardline.Invalid, match="same label"):
        space.load([pandas.Series([1, 2], ["a", "a"])], "twice")


def test_load_takes_series_among_tuples(space):
    series = [pandas.Series({"a": 1, "b": 2}), pandas.Series({"b": 4, "a": 3})]
    for name, rows in ("after", [*series, (5, 6)]), ("before", [(5, 6), *series]):
        space.load(rows, name)
        assert sorted(space.scan(name, int, int)) == [(name, 1, 2), (name, 3, 4), (name, 5, 6)]


def test_load_refuses_a_column_whose_bytes_are_private(space):
    objects = polars.DataFrame({"id": [1], "x": polars.Series([object()], dtype=polars.Object)})
    about = '{"type_name": "bignum", "vendor_name": "DuckDB"}'
    keys = {"ARROW:extension:name": "arrow.opaque", "ARROW:extension:metadata": about}
    schema = pyarrow.schema([("id", "int64"), pyarrow.field("x", "binary", metadata=keys)])
    for name, frame in ("a", objects), ("b", pyarrow.table([[1], [b"\x80"]], schema=schema)):
        with pytest.raises(shardline.Invalid):
            space.load(frame, name)
        assert space.load(frame, name, columns=["id"]).pattern == (name, int)


def test_put_refuses_an_array_of_addresses(space):
    for array in numpy.array(["CCO"], object), numpy.zeros(1, [("n", int), ("smiles", object)]):
        with pytest.raises(shardline.Invalid, match="addresses"):
            space.put(array)
    plain = numpy.ones(2, [("Oz", complex)])
    assert space.get(space.put(plain)) == plain.tobytes()


def test_a_table_that_fails_partway_raises_although_sigchld_is_ignored(space, run):
    space.out_many([("t", 0.5)] * 1000 + [("t", (1 << 53) + 1)] * 1000 + [("good", 1)])
    printed = run("""
        import signal
        signal.signal(signal.SIGCHLD, signal.SIG_IGN)
        print(len(space.table("good", int)))
        try:
            print(len(space.table("t", ...)))
        except shardline.ShardlineError:
            print("raised")
    """)
    assert printed.split() == ["1", "raised"]
