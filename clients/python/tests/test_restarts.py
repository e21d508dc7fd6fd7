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


def test_a_bad_job_is_parked_beside_a_long_run(space):
    def work():
        for job in space.jobs(*JOB, tries=2):
            with job:
                if job.tuple[1] == 13:
                    raise RuntimeError("a bad molecule")

    space.out("job", 0)
    with space.claim(*JOB):
        space.out("job", 13, priority=1)
        space.out_many([("job", i) for i in range(100, 103)])
        for _ in range(30):
            with pytest.raises(RuntimeError, match="a bad molecule"):
                work()
            if space.count(*JOB).parked:
                break
        assert space.count(*JOB).parked == 1
