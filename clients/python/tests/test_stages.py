"""`after=`: a stage is not done while an earlier one can still make its jobs."""

from concurrent.futures import ThreadPoolExecutor

import pytest

import shardline
from shardline._jobs import campaign
from shardline._transport import wire

ROUGH, FINE = ("rough", int), ("fine", int)


def with_jobs(space, after=ROUGH, **options):
    for job in space.jobs(*FINE, until_done=True, after=after, **options):
        with job:
            job.out("result", job.tuple[1])


def with_work(space, after=(ROUGH,), **options):
    space.work(
        lambda job: job.out("result", job.tuple[1]), *FINE, until_done=True, after=after, **options
    )


@pytest.mark.parametrize("second_stage", [with_jobs, with_work])
def test_a_stage_outlasts_the_one_before(space, behind_proxy, proxy, second_stage, monkeypatch):
    monkeypatch.setattr(campaign, "FIRST_JOB_SECONDS", 0)
    space.out_many(("rough", n) for n in range(3))
    with ThreadPoolExecutor() as threads:
        stage = threads.submit(second_stage, behind_proxy)
        for number in range(3):
            if number == 0 or second_stage is with_jobs:  # The one wait of `work` stays open.
                proxy.await_request(wire.WAIT)
            with space.claim(*ROUGH) as job:
                job.out("fine", number)
            space.read("result", number, timeout=30)
        stage.result()


@pytest.mark.parametrize(("begun", "unbegun"), [("rough", "fine"), ("fine", "rough")])
def test_a_stage_that_never_had_a_job_is_named(space, begun, unbegun, monkeypatch):
    monkeypatch.setattr(campaign, "FIRST_JOB_SECONDS", 0)
    space.out(begun, 1)
    space.claim(begun, int).finish()
    with pytest.raises(shardline.NoJobs, match=unbegun):
        with_jobs(space)


def test_work_names_a_stage_that_never_had_a_job(space):
    """Each case waits 30 s for a first job, so they run side by side."""

    def check(number, begun, after, unbegun):
        own = space.create_space(f"{space.name}-{number}")
        for stage in begun:
            own.out(stage, 7)
            own.claim(stage, int).finish()
        with pytest.raises(shardline.NoJobs, match=unbegun):
            with_work(own, [after])

    cases = (["rough"], ROUGH, "fine"), (["fine"], ROUGH, "rough")
    cases += ((["rough", "fine"], ("rough", 8), "rough"),)
    with ThreadPoolExecutor(len(cases)) as threads:
        for checked in [threads.submit(check, n, *case) for n, case in enumerate(cases)]:
            checked.result()


def test_a_stage_whose_jobs_went_to_others_ends_with_the_one_before(space):
    for stage in "rough", "fine":
        space.out(stage, 1)
        space.claim(stage, int).finish()
    with_jobs(space)


@pytest.mark.parametrize("second_stage", [with_jobs, with_work])
def test_a_stage_may_follow_a_part_of_what_other_workers_did(space, second_stage, monkeypatch):
    monkeypatch.setattr(campaign, "FIRST_JOB_SECONDS", 0)
    space.out_many([("rough", 7), ("fine", 7)])
    space.claim(*ROUGH).finish()
    second_stage(space, [("rough", shardline.where(int, ge=5))], allow_empty=True)
    assert space.count("result", 7).waiting == 1
    with pytest.raises(shardline.PastUnknown, match="rough"):
        with_jobs(space, [("rough", 8)])


@pytest.mark.parametrize("second_stage", [with_jobs, with_work])
def test_a_third_stage_waits_for_the_first_without_naming_it(space, second_stage):
    def finish_rough(number):
        with space.claim(*ROUGH) as job:
            job.out("fine", number)
        space.take("result", number, timeout=30)

    space.out_many(("rough", n) for n in range(2))
    with ThreadPoolExecutor() as threads:
        stage = threads.submit(second_stage, space)
        finish_rough(0)
        try:
            with pytest.raises(shardline.Timeout):
                space.wait("result", int, after=FINE, timeout=0.5)
        finally:
            finish_rough(1)
        stage.result()
    space.wait("result", int, after=FINE, timeout=30)


def with_wait(space, after):
    space.wait(*FINE, after=after)


@pytest.mark.parametrize("second_stage", [with_wait, with_jobs, with_work])
def test_a_job_that_goes_round_in_a_circle_is_waited_for(space, behind_proxy, second_stage):
    """The job keeps leaving each of two earlier stages for the other, and at last becomes fine."""
    circle = [("rough", int, 7), ("smooth", int, 7)]
    space.out("rough", 0, 7)
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(second_stage, behind_proxy, circle)
        for turn in range(200):
            with space.claim(*circle[turn % 2]) as job:
                job.out(circle[1 - turn % 2][0], turn, 7)
                assert not waiting.done()
        with space.claim(*circle[0]) as job:
            job.out("fine", 1)
            assert not waiting.done()
        if second_stage is with_wait:
            space.take(*FINE)
        waiting.result()


def test_wait_covers_the_earlier_stage(either_api):
    either_api.out("rough", 1)
    either_api.wait(*FINE, allow_empty=True)
    with pytest.raises(shardline.Timeout):
        either_api.wait(*FINE, after=ROUGH, timeout=0.1)
    either_api.take(*ROUGH)
    either_api.wait(*FINE, after=ROUGH)


def test_after_needs_until_done(space):
    with pytest.raises(shardline.Invalid):
        next(space.jobs(*FINE, after=ROUGH))
