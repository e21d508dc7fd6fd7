"""What may stand for a row or a column, and what counts as a batch's result."""

from collections import UserDict

import pandas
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


def test_a_failed_job_does_not_hide_returned_scores(space):
    def score(jobs):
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
