import threading

import pytest

import shardline


def test_a_quota_refuses_new_tuples_until_some_are_taken(either_api):
    space = either_api
    assert space.set_space(space.name, max_bytes=1e2, share=3) == (0, 100, 3, False)
    space.out("x", bytes(95))
    with pytest.raises(shardline.DiskFull, match="has a quota of 100 B"):
        space.out("x", b"")
    assert space.usage()[space.name] == (100, 100, 3, False)
    space.take("x", bytes)
    space.out("x", b"")
    assert space.set_space(space.name, max_bytes=0) == (5, None, 3, False)
    with pytest.raises(shardline.Invalid, match="whole number"):
        space.set_space(space.name, max_bytes="1GiB")


def test_a_paused_bag_has_no_claims(either_api):
    space = either_api
    space.out("job", 1)
    assert space.pause("job", int) == ['("job", ?int)']
    with pytest.raises(shardline.Timeout, match="paused"):
        space.claim("job", int, timeout=0.05)
    assert space.try_read("job", int) == ("job", 1)
    assert space.unpause("job", int) == []
    assert space.claim("job", int).tuple == ("job", 1)


def test_a_pause_is_no_idle_time(space):
    space.out("job", 1)
    space.pause("job", int)
    later = threading.Timer(0.5, space.unpause, ("job", int))
    later.start()
    for job in space.jobs("job", int, idle_timeout=0.1):
        job.finish()
    later.join()
    assert space.try_read("job", int) is None


def test_one_worker_serves_two_spaces(either_api, space):
    both = space, space.create_space(f"{space.name}-other")
    for each in both:
        each.out_many(("job", n) for n in range(300))
    either_api.work(
        lambda job: job.out("result", job.space),
        "job",
        int,
        spaces=[each.name for each in both],
        processes=2,
        until_done=True,
    )
    assert [each.count("result", each.name).waiting for each in both] == [300, 300]
    with pytest.raises(shardline.Invalid, match="must list names"):
        either_api.work(print, "job", int, spaces="a")


def test_one_worker_runs_the_batches_of_two_spaces(space):
    both = space, space.create_space(f"{space.name}-other")
    for each in both:
        each.out_many(("job", n) for n in range(300))

    def run(jobs):
        jobs.out_columns("result", [job.space for job in jobs])
        jobs[0].out("value", jobs[0].put(b"a pose"))

    names = [each.name for each in both]
    space.work(run, "job", int, spaces=names, batch=50, processes=2, until_done=True)
    for each in both:
        assert each.count("result", each.name).waiting == 300
        assert len(list(each.values())) == each.count("value", str).waiting
