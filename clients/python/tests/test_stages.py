"""`after=`: a stage is not done while an earlier one can still make its jobs."""

from concurrent.futures import ThreadPoolExecutor

import pytest

import shardline
from shardline import _campaign, _wire
from shardline._fields import encode_pattern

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


@pytest.mark.parametrize("second_stage", [with_jobs, with_work])
@pytest.mark.parametrize(("begun", "unbegun"), [("rough", "fine"), ("fine", "rough")])
def test_a_stage_that_never_had_a_job_is_named(space, second_stage, begun, unbegun, monkeypatch):
    monkeypatch.setattr(_campaign, "FIRST_JOB_SECONDS", 0)
    space.out(begun, 1)
    space.claim(begun, int).finish()
    with pytest.raises(shardline.NoJobs, match=unbegun):
        second_stage(space)


def test_a_stage_whose_jobs_went_to_others_ends_with_the_one_before(space):
    for stage in "rough", "fine":
        space.out(stage, 1)
        space.claim(stage, int).finish()
    with_jobs(space)


def with_wait(space):
    space.wait(*FINE, after=ROUGH)


@pytest.mark.parametrize("second_stage", [with_wait, with_jobs, with_work])
def test_a_job_that_goes_round_in_a_circle_is_waited_for(space, behind_proxy, second_stage):
    """Whichever stage is asked about, the job has just left it for the other."""

    def dodge(call):
        nonlocal held, moves_left
        asked = call.until_done or call.request.get("pattern")
        is_question = call.until_done or call.request["op"] in (_wire.WAIT, _wire.COUNT)
        if moves_left and is_question and asked == encode_pattern((held.tuple[0], int)):
            moves_left -= 1
            other = "rough" if held.tuple[0] == "fine" else "fine"
            if moves_left:
                held.out(other, 0)
            held.finish()
            held = space.claim(other, int) if moves_left else None
        submit(call)

    space.out("rough", 0)
    held, moves_left = space.claim(*ROUGH), 12
    link = behind_proxy._client.link()
    submit, link.submit = link.submit, dodge
    second_stage(behind_proxy)
    assert moves_left == 0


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
