"""What workers learn from each other's reports about a campaign's end."""

from shardline._health import Failure, Health
from shardline._operations import Counts


def fail(health, jobs, at):
    for job in jobs:
        if doubt := health.note_failure(Failure(job, 0.0, True, False, False, at)):
            health.judge(doubt, Counts(50, 5, 0), 1, False, at)


def proven():
    health = Health(1)
    health.note_finish(0.0, 0.0, "good")
    return health


def test_a_late_worker_believes_one_that_succeeded_after_its_last_jobs():
    early, late = proven(), proven()
    fail(early, range(40), 1.0)
    early.note_finish(2.0, 0.0, "good")
    fail(late, range(3, 40), 3.0)
    assert late.needs_reports
    assert late.has_ended_failing([])
    assert not late.has_ended_failing(["failed" + early.report])


def test_the_few_failures_of_many_workers_add_up():
    fleet = [proven() for _ in range(3)]
    for n, health in enumerate(fleet):
        fail(health, range(4 * n, 4 * n + 4), 1.0)
    assert not fleet[0].has_ended_failing([])
    assert fleet[0].has_ended_failing(["failed" + health.report for health in fleet])
