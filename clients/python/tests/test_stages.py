"""`after=`: a stage is not done while an earlier one can still make its jobs."""

from concurrent.futures import ThreadPoolExecutor

import pytest

import shardline
from shardline import _campaign, _wire

ROUGH, FINE = ("rough", int), ("fine", int)


def with_jobs(space):
    for job in space.jobs(*FINE, until_done=True, after=ROUGH):
        with job:
            job.out("result", job.tuple[1])


def with_work(space):
    space.work(lambda job: job.out("result", job.tuple[1]), *FINE, until_done=True, after=[ROUGH])


@pytest.mark.parametrize("second_stage", [with_jobs, with_work])
def test_a_stage_outlasts_the_one_before(space, behind_proxy, proxy, second_stage, monkeypatch):
    monkeypatch.setattr(_campaign, "FIRST_JOB_SECONDS", 0)
    space.out_many(("rough", n) for n in range(3))
    with ThreadPoolExecutor() as threads:
        stage = threads.submit(second_stage, behind_proxy)
        for number in range(3):
            proxy.await_request(_wire.WAIT)
            with space.claim(*ROUGH) as job:
                job.out("fine", number)
            space.read("result", number, timeout=30)
        stage.result()


def test_a_stage_that_is_given_nothing_ends_with_the_one_before(space):
    space.out("rough", 1)
    space.claim(*ROUGH).finish()
    with_jobs(space)


def test_wait_covers_the_earlier_stage(either_api):
    either_api.out("rough", 1)
    either_api.wait(*FINE)
    with pytest.raises(shardline.Timeout):
        either_api.wait(*FINE, after=ROUGH, timeout=0.1)
    either_api.take(*ROUGH)
    either_api.wait(*FINE, after=ROUGH)


def test_after_needs_until_done(space):
    with pytest.raises(shardline.Invalid):
        next(space.jobs(*FINE, after=ROUGH))
