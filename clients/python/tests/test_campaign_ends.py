"""A loop with until_done returns only once it has seen its campaign done."""

import threading

import pytest

import shardline
from shardline._jobs import campaign, verdict
from support import for_each


def fail_negatives(job):
    if job.tuple[1] < 0:
        raise ValueError("bad molecule")
    job.out("result", job.tuple[1])


def with_work(space, **options):
    space.work(fail_negatives, "job", int, until_done=True, **options)


def with_jobs(space, **options):
    for job in space.jobs("job", int, until_done=True, keep_going=True, **options):
        with job:
            fail_negatives(job)


either_loop = pytest.mark.parametrize("run", [with_work, with_jobs])


@either_loop
def test_bad_urgent_jobs_do_not_keep_a_loop_from_the_rest(space, run):
    space.out_many([("job", n) for n in range(20)])
    space.out_many([("job", -n) for n in range(1, 11)], priority=5)
    run(space, tries=2, allow_parked=True)
    assert space.count("result", int).waiting == 20
    assert space.count("job", int).parked == 10


@either_loop
def test_a_loop_that_parks_its_last_jobs_raises(space, run):
    space.out_many([("job", -n) for n in range(12)])
    with pytest.raises(shardline.Parked, match=r"11 of .* allow_parked=True"):
        run(space, tries=1)


@either_loop
def test_an_idle_loop_is_not_done(space, run):
    space.out("job", 1)
    with space.claim("job", int), pytest.raises(shardline.Unfinished):
        run(space, idle_timeout=0.05)


def test_a_stopped_loop_is_not_done(space):
    space.out("job", 1)
    stop = threading.Event()
    stop.set()
    with space.claim("job", int), pytest.raises(shardline.Unfinished):
        with_work(space, stop_event=stop)


@pytest.mark.parametrize("pattern", [("job", int), ("job", shardline.ANY)])
def test_many_other_bags_do_not_hide_whether_a_pattern_had_a_job(space, monkeypatch, pattern):
    monkeypatch.setattr(campaign, "FIRST_JOB_SECONDS", 0)
    space.out_many([(f"CHEMBL{n}", -7.5) for n in range(3000)])
    with pytest.raises(shardline.NoJobs, match="never had a job"):
        list(space.jobs(*pattern, until_done=True))
    space.out("job", 1)
    space.claim("job", int).finish()
    assert list(space.jobs(*pattern, until_done=True)) == []


@either_loop
def test_a_loop_takes_over_from_one_that_passed_over_bad_jobs(space, run):
    space.out_many([("job", n) for n in range(-12, 10)])
    for job in space.jobs("job", int, keep_going=True, tries=1, limit=18):
        with job:
            fail_negatives(job)
    run(space, tries=1, allow_parked=True)
    assert space.count("job", int) == (0, 0, 12)


def park(space, *job):
    space.out(*job)
    assert space.claim(*job, tries=1).fail("bad molecule")


@pytest.mark.parametrize("stage", ["job", "dock"])
def test_a_parked_job_of_any_stage_raises_unless_it_is_allowed(space, either_api, stage):
    park(space, stage, -1)
    either_api.wait("job", 1, allow_empty=True)
    space.out("job", 1)
    message = rf'jobs: 1 of \("{stage}", \?int\);'
    with pytest.raises(shardline.Parked, match=message):
        for_each(either_api, lambda job: job.finish(), after=(stage, int))
    with pytest.raises(shardline.Parked, match=message):
        either_api.wait("job", int, after=(stage, int))
    for_each(either_api, pytest.fail, after=(stage, int), allow_parked=True)
    either_api.wait("job", int, after=(stage, int), allow_parked=True)


@pytest.mark.parametrize("loop", [with_work, with_jobs])
def test_a_limit_does_not_make_a_campaign_done(space, loop):
    space.out_many(("job", n) for n in range(4))
    with pytest.raises(shardline.Unfinished):
        loop(space, limit=2)
    loop(space, limit=2)


def test_a_wait_that_misses_its_jobs_fails(space):
    space.out("job", 1, 2)
    with pytest.raises(shardline.JobsLeft):
        space.wait("job", int, float)
    space.claim("job", int, int).finish()
    space.wait("job", int, int)


def test_an_empty_batch_is_done_in_a_space_without_jobs(space):
    space.wait("x" * 600, timeout=20)
    space.wait("raw", int, timeout=20)
    space.out("raw", 1)
    space.claim("raw", int).finish()
    space.wait("hit", int, after=("raw", int), timeout=20)


def test_a_misspelt_wait_fails_beside_other_jobs(either_api):
    either_api.out("job", 1)
    with pytest.raises(shardline.NoJobs, match=r"jbo.* allow_empty=True"):
        either_api.wait("jbo", int)
    either_api.wait("jbo", int, allow_empty=True)


def test_a_wait_for_jobs_that_a_wider_pattern_took_cannot_tell(either_api, space):
    space.out("job", 1)
    space.claim("job", int).finish()
    with pytest.raises(shardline.PastUnknown, match="allow_empty=True"):
        either_api.wait("job", 1)
    either_api.wait("job", 1, allow_empty=True)


@either_loop
def test_a_loop_may_allow_an_empty_stage(space, run):
    space.out("other", 1)
    run(space, allow_empty=True, after=("rough", int))


def test_a_wait_fails_only_if_its_space_is_emptied_meanwhile(space, behind_proxy, monkeypatch):
    space.out("job", 1)
    behind_proxy.empty_space(space.name)
    space.wait("job", int, timeout=20)

    request = verdict.request

    def empty_and_request(*arguments, **judging):
        behind_proxy.empty_space(space.name)
        return request(*arguments, **judging)

    space.out("job", 2)
    monkeypatch.setattr(verdict, "request", empty_and_request)
    with pytest.raises(shardline.NoSpace):
        space.wait("job", int, timeout=20)
    space.out("job", 3)


@pytest.mark.parametrize("error", [None, ValueError, shardline.Overloaded])
def test_a_loop_that_keeps_going_fails_if_an_emptying_takes_its_job(space, error):
    def loop():
        for job in space.jobs("job", int, until_done=True, keep_going=True):
            with job:
                space.empty_space(space.name)
                if error:
                    raise error("in the job")

    space.out("job", 1)
    with pytest.raises(shardline.NoSpace):
        loop()
