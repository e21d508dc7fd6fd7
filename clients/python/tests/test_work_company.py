"""A job sees what its slot has done, and does not suffer from other jobs."""

from concurrent.futures import ThreadPoolExecutor

import shardline
from shardline._jobs import loop
from shardline._jobs.evidence import Failure
from shardline._jobs.health import Health
from shardline._requests.operations import Counts
from support import eventually


def test_a_job_gets_the_value_of_its_slots_last_job(space):
    def step(job):
        import subprocess

        for ref in job.state:
            assert space.get(ref) == b"checkpoint"
        job.state.append(job.put(b"checkpoint"))
        subprocess.run(["true"], check=True)  # Its finish is then held back.

    space.out_many(("step", n) for n in range(2))
    space.work(step, "step", int, setup=list, processes=1, tries=1, until_done=True, limit=2)


def test_a_batch_shares_a_large_read(space):
    def check(batch):
        assert len({id(job.reads[0][1]) for job in batch}) == 1

    space.out_many([("model", bytes(600_000)), *(("job", n) for n in range(8))])
    reads = [("model", bytes)]
    space.work(check, "job", int, reads=reads, batch=8, processes=1, record=True, until_done=True)
    assert {record.batch for record in space.history("job", int)} == {8}


def test_a_removed_job_stops_waiting_for_its_read(space, monkeypatch):
    def work():
        for job in space.jobs("job", int, reads=[("param", shardline.field(1))], limit=1):
            job.finish()

    monkeypatch.setattr(loop, "_CLAIM_CHECK_SECONDS", 0.1)
    space.out_many([("job", 0), ("param", 1)])
    with ThreadPoolExecutor() as pool:
        worker = pool.submit(work)
        eventually(lambda: space.count("job", int).claimed)
        space.take_back(space.held("job", int))
        space.take("job", 0)
        space.out("job", 1)
        worker.result()


def test_removed_jobs_do_not_show_that_a_worker_is_broken():
    health, none_left = Health(1), Counts(0, 0, 0)
    health.excuse_removed(1, 100)
    for job in range(20):
        health.note_failure(Failure(job, 0.0, True, False, is_urgent=False, started_at=0.0))
    assert health.is_disproved(none_left)
    health.excuse_removed(1, 120)
    assert not health.is_disproved(none_left)
