"""A program that exits at its first failure, and is started again and again."""

import pytest

JOB = ("job", int)


def program(space):
    for job in space.jobs(*JOB, tries=1):
        with job:
            raise RuntimeError("no GPU")


def crash(space):
    with pytest.raises(RuntimeError, match="no GPU"):
        program(space)


def test_a_restarted_worker_parks_nothing_while_another_works(space):
    space.out_many([("job", i) for i in range(4)])
    for _ in range(3):
        with space.claim(*JOB):
            crash(space)
        assert space.count(*JOB).parked == 0
    crash(space)
    assert space.count(*JOB).parked == 1
