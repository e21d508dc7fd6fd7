"""Ranges and top."""

import math

import pytest

import shardline
from shardline import where

GOOD = ("score", int, where(float, lt=-9))
SCORES = [("score", 1, -9.0), ("score", 2, -11.5), ("score", 3, 4.0), ("score", 4, -11.5)]


def test_ranges_and_top(either_api):
    either_api.out_many([*SCORES, ("score", 5, math.nan)])
    assert list(either_api.scan(*GOOD)) == [SCORES[1], SCORES[3]]
    assert either_api.count("score", where(int, gt=1, le=3), float).waiting == 2
    assert either_api.top("score", int, float) == [SCORES[i] for i in (2, 0, 1, 3)]
    assert either_api.top(*GOOD, field=2, limit=1, lowest=True) == [SCORES[1]]
    assert either_api.take(*GOOD) == SCORES[1]
    either_api.out_many([("limit", 4, 1), ("limit", 4, 2)])
    job = either_api.claim(*GOOD, reads=[("limit", shardline.field(1), where(int, gt=1))])
    assert list(job.reads) == [("limit", 4, 2)]
    assert either_api.try_take(*GOOD) is None


def test_a_loop_over_a_range_ends_beside_other_jobs_but_not_beside_ints_in_it(space):
    space.out_many([*SCORES, ("score", 5, -3)])
    for job in space.jobs(*GOOD, until_done=True):
        with job:
            job.out("done", job.tuple[1])
    assert list(space.scan("done", int)) == [("done", 2), ("done", 4)]
    space.out("score", 6, -10)
    with pytest.raises(shardline.JobsLeft, match=r'\?float<-9\).* such as \("score", 6, -10\)'):
        list(space.jobs(*GOOD, until_done=True))


@pytest.mark.parametrize(
    ("kind", "bounds"),
    [
        (str, {"lt": 1}),
        (int, {}),
        (int, {"lt": 1, "le": 1}),
        (int, {"gt": 2, "lt": 1}),
        (int, {"lt": 1 << 63}),
        (int, {"lt": True}),
        (float, {"lt": "1"}),
        (float, {"lt": math.nan}),
    ],
)
def test_a_bad_range_is_refused(kind, bounds):
    with pytest.raises(shardline.Invalid):
        where(kind, **bounds)


def test_a_range_is_no_value_and_only_numbers_rank(space):
    with pytest.raises(shardline.InvalidField, match="values only"):
        space.out(*GOOD[::2])
    for field in (0, 3, -1):
        with pytest.raises(shardline.Invalid):
            space.top(*GOOD, field=field)
