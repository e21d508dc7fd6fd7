"""One worker's mistake holds up neither the other workers nor a bad job's parking."""

import socket
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import shardline
from shardline._transport import wire
from support import eventually

JOB = ("job", int)


def finish_all(space, **options):
    finished = []
    for job in space.jobs(*JOB, until_done=True, **options):
        with job:
            finished.append(job.tuple[1])
    return finished


def test_a_loop_with_a_misspelt_read_leaves_its_job_to_others(space, monkeypatch):
    monkeypatch.setattr("shardline._jobs.loop._CLAIM_CHECK_SECONDS", 0.5)
    space.out_many([("receptor", "1iep"), ("job", 0)])
    with ThreadPoolExecutor() as pool:
        misspelt = pool.submit(finish_all, space, reads=[("recepter", str)], tries=1)
        eventually(lambda: space.count(*JOB).claimed == 1)
        try:
            space.claim(*JOB, timeout=30).finish()
        finally:
            space.out("recepter", "at last")
        assert misspelt.result() == []


def test_a_job_whose_claim_went_during_a_long_read_does_not_start(space, proxy, behind_proxy):
    def lose_claim(request):
        if request.get("op") == wire.RD and not taken:
            taken.append(space.take_back(list(space.held(*JOB))))
            space.claim(*JOB, timeout=30).finish()
            space.out("param", 1)
            time.sleep(0.6)  # over half a lease

    taken = []
    proxy.answer = lose_claim
    space.out("job", 0)
    assert finish_all(behind_proxy, reads=[("param", int)], lease=1) == []


@pytest.mark.parametrize("loop", ["jobs", "work"])
def test_a_jobs_wrong_address_costs_a_try(space, loop, tmp_path):
    def run(job):
        with (tmp_path / "failures").open("a") as failures:
            failures.write(str(job.failures))
        if len((tmp_path / "failures").read_text()) == 1:
            shardline.connect(address, timeout=0.2)

    space.out("job", 0)
    with socket.socket() as deaf:
        deaf.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{deaf.getsockname()[1]}"
        if loop == "work":
            space.work(run, *JOB, until_done=True)
        for job in space.jobs(*JOB, until_done=True, keep_going=True):
            with job:
                run(job)
    assert (tmp_path / "failures").read_text() == "01"


def test_a_stage_that_one_loop_has_named_holds_the_others_and_a_wait_names_it(space, caplog):
    space.out_many([("box", 20), ("job", 0), ("job", 1)])
    next(space.jobs(*JOB, until_done=True, after=("box", int))).finish()
    with ThreadPoolExecutor() as pool:
        finished = pool.submit(finish_all, space, idle_timeout=30)
        eventually(lambda: (counts := space.count(*JOB)).waiting + counts.claimed == 0)
        waited = pool.submit(space.wait, *JOB, timeout=60)
        eventually(lambda: 'workers have named: ("box", ?int)' in caplog.text)
        assert not waited.done()
        space.out("job", 2)
        space.take("box", int)
        assert finished.result() == [1, 2]
        waited.result()
