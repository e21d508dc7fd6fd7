"""Listing claims, and taking them back."""

import os
import socket
import subprocess

import pytest

import shardline


def test_a_listed_job_is_taken_back_once(either_api, space):
    space.out("job", 1, priority=4)
    space.claim("job", int).fail("once")
    late = space.claim("job", int)
    [held] = either_api.held("job", int)
    assert (held.host, held.process) == (socket.gethostname(), os.getpid())
    assert (held.tuple, held.tries, held.priority, held.gone) == (("job", 1), 2, 4, False)
    assert held.age >= 0
    assert either_api.take_back(held) == 1
    with pytest.raises(shardline.ClaimLost, match="taken back"):
        late.finish()
    with space.claim("job", int) as again:
        assert again.failures == 1
        assert either_api.take_back([held]) == 0
    assert list(either_api.held("job", int)) == []
    with pytest.raises(shardline.Invalid):
        either_api.take_back(("job", 1))


def test_many_claims_come_in_pages(either_api, space):
    space.out_many(("job", n) for n in range(5000))
    claimed = []
    while len(claimed) < 5000:
        claimed += space.claim_many("job", int, limit=1024)
    held = list(either_api.held("job", int))
    assert sorted(job.tuple[1] for job in held) == list(range(5000))
    assert either_api.take_back(held) == 5000
    assert space.count("job", int) == (5000, 0, 0)


def test_a_loop_carries_on_after_its_job_is_taken_back(space):
    space.out_many(("job", n) for n in range(20))
    taken = 0
    for job in space.jobs("job", int, until_done=True):
        with job:
            if job.tuple[1] == 7 and not taken:
                taken = space.take_back(space.held("job", 7))
            job.out("done", job.tuple[1])
    assert taken == 1
    assert sorted(space.scan("done", int)) == [("done", n) for n in range(20)]


def test_jobs_that_fail_for_being_taken_back_do_not_count_against_their_loop(space):
    space.out_many(("job", n) for n in range(30))
    for job in space.jobs("job", int, until_done=True, keep_going=True):
        with job:
            space.take_back(space.held(*job.tuple))
            space.claim(*job.tuple).finish()
            job.put(b"pose")
    assert space.count("job", int) == (0, 0, 0)


def test_a_hosts_name_stays_text_on_the_command_line(
    monkeypatch, program, shardline_cluster, space
):
    monkeypatch.setattr(socket, "gethostname", lambda: "a\x1b[2J\tb\nc")
    space.out("job", 1)
    with shardline.connect(shardline_cluster.nodes, space=space.name) as worker:
        job = worker.claim("job", int)
        place = ["--addr", shardline_cluster.addresses, "--space", space.name]
        printed = subprocess.check_output([program, "held", '("job", ?int)', *place], text=True)
        job.finish()
    assert printed.splitlines()[1].startswith(r'"a\x1b[2J\tb\nc" ')


def test_a_named_claim_of_a_wide_bag_has_its_holder(space):
    space.set_bag("job", int, width="wide")
    space.out("job", 1)
    with space.claim("job", int, id="mine"):
        [held] = space.held("job", int)
        assert held.process == os.getpid()
