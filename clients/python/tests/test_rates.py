"""A bag can have a rate, and a pause can end by itself."""

import subprocess
import time

import pytest

import shardline

JOB = "job", int


def test_a_rate_holds_claims_back_until_it_is_lifted(space, program, shardline_cluster):
    where = "--addr", shardline_cluster.addresses, "--space", space.name
    line = [program, "bag", "set", '("job", ?int)', "--rate", "2/h", *where]
    assert "starts at most 2/h" in subprocess.check_output(line, text=True)
    assert space.set_bag(*JOB, width="wide").rate == pytest.approx(2 / 3600)
    space.out_many([("job", i) for i in range(4)])
    space.claim(*JOB, timeout=20).finish()
    with pytest.raises(shardline.Timeout):
        space.claim(*JOB, timeout=1)
    assert space.try_take(*JOB) is not None
    assert space.set_bag(*JOB, rate="none").rate is None
    space.claim(*JOB, timeout=20).finish()


@pytest.mark.parametrize("rate", [0, -1, 1e-9, 1e10, float("nan"), "20/s", True])
def test_a_malformed_rate_is_refused(space, rate):
    with pytest.raises(shardline.Invalid, match="rate"):
        space.set_bag(*JOB, rate=rate)


def test_a_pause_ends_by_itself_at_the_latest_of_its_times(space):
    space.out("job", 1)
    started = time.monotonic()
    for seconds in 1, 3, 0.1:
        space.pause(*JOB, seconds=seconds)
    space.claim(*JOB, timeout=30).finish()
    assert time.monotonic() - started >= 2.99


@pytest.mark.parametrize("lengths", [(None, 0.2), (0.5, None)])
def test_a_pause_without_an_end_outlasts_one_with(space, lengths):
    for seconds in lengths:
        space.pause(*JOB, seconds=seconds)
    space.out("job", 1)
    with pytest.raises(shardline.Timeout):
        space.claim(*JOB, timeout=1.5)
    assert space.unpause(*JOB) == []


def test_a_loop_is_not_idle_while_a_rate_keeps_jobs_back(space):
    space.set_bag(*JOB, rate=0.5)
    space.out_many([("job", i) for i in range(3)])
    for job in space.jobs(*JOB, idle_timeout=0.2):
        job.finish()
    assert space.count(*JOB) == (0, 0, 0)
