"""A slow or missing parameter never loses a claim."""

import threading

import pytest

from shardline._jobs import kept, reads
from shardline._requests import operations
from shardline._transport import wire
from support import eventually


def with_work(space, **options):
    space.work(lambda job: job.out("result", 1), "job", int, **options)


def with_jobs(space, **options):
    for job in space.jobs("job", int, **options):
        with job:
            job.out("result", 1)


@pytest.mark.parametrize("run", [with_work, with_jobs])
def test_a_late_read_costs_a_job_with_a_maximum_age_no_try(space, run):
    def write_once_the_job_has_gone_back():
        eventually(lambda: [job for job in space.held("job", int) if job.age > 0.5])
        eventually(lambda: [job for job in space.held("job", int) if job.age < 0.5])
        space.out("param", 1)

    space.out("job", 1)
    writer = threading.Thread(target=write_once_the_job_has_gone_back)
    writer.start()
    run(space, reads=[("param", int)], max_age=8, lease=1, tries=1, limit=1)
    writer.join()
    assert space.count("result", int).waiting == 1


def test_a_detached_claim_is_renewed_while_its_reads_are_made(space, monkeypatch):
    """The read waits here, as it would for a shard that is down."""

    def write_after_two_leases():
        eventually(lambda: [job for job in space.held("job", int) if job.age > 4])
        space.out("param", 1)

    monkeypatch.setattr(reads, "decode", lambda _, jobs: [()] * jobs)
    match = operations.match
    monkeypatch.setattr(operations, "probe", lambda s, _, p: match(s, wire.RD, p))
    space.out("job", 1)
    writer = threading.Thread(target=write_after_two_leases)
    writer.start()
    job = space.claim("job", int, lease=2, detached=True, reads=[("param", int)], timeout=20)
    writer.join()
    job.finish()
    assert job.reads == (("param", 1),)


def test_a_job_that_waited_at_its_node_makes_no_read_of_its_own(space, monkeypatch):
    own_reads, read = [], kept.read
    monkeypatch.setattr(kept, "read", lambda *args: own_reads.append(args) or read(*args))
    space.out("param", 1)
    loader = threading.Timer(2, space.out, ("job", 1))
    loader.start()
    for job in space.jobs("job", int, reads=[("param", int)], limit=1):
        with job:
            assert job.reads == (("param", 1),)
    loader.join()
    assert own_reads == []


def test_a_jobs_only_read_is_made_again_if_it_comes_late(space, monkeypatch):
    read = kept.read

    def late_once(*args):
        monkeypatch.setattr(kept, "read", read)
        found = yield from read(*args)
        space.take("param", 0)
        space.out("param", 1)
        yield 2.0
        return found

    monkeypatch.setattr(reads, "decode", lambda _, jobs: [()] * jobs)
    monkeypatch.setattr(kept, "read", late_once)
    space.out("param", 0)
    space.out("job", 1)
    for job in space.jobs("job", int, reads=[("param", int)], limit=1):
        with job:
            assert job.reads == (("param", 1),)
