"""Priorities, delays and moves."""

import asyncio
import pickle
import time

import pytest

import shardline
from shardline._requests import operations


def test_the_highest_priority_is_served_first_and_then_the_oldest(either_api):
    space = either_api
    space.out_many([("job", 1), ("job", 2)])
    space.out("job", 3, priority=5)
    space.out_many([("job", 4), ("job", 5)], priority=9)
    assert space.read("job", int) == ("job", 4)
    assert [space.take("job", int)[1] for _ in range(5)] == [4, 5, 3, 1, 2]


def test_a_job_keeps_its_priority_and_each_result_has_its_own(either_api):
    space = either_api
    space.out("job", 0)
    space.out("job", 1, priority=7)
    space.claim("job", int).fail("again")
    job = space.claim("job", int)
    assert (job.tuple, job.priority, job.failures) == (("job", 1), 7, 1)
    job.out("next", 1)
    job.out("next", 2, priority=job.priority)
    job.out("next", 3)
    job.out_many([("next", 4), ("next", 5)], priority=2)
    job.out("next", 6, delay=3600)
    job.finish()
    assert [space.take("next", int)[1] for _ in range(5)] == [2, 4, 5, 1, 3]
    assert space.count("next", int).delayed == 1


def test_a_delayed_tuple_is_counted_and_awaited_but_not_seen(either_api):
    space = either_api
    space.out("job", 1, delay=365 * 86400)
    counts = space.count("job", int)
    assert (counts, counts.delayed) == ((0, 1, 0), 1)
    assert pickle.loads(pickle.dumps(counts)).delayed == 1
    assert space.try_read("job", int) is None
    with pytest.raises(shardline.Timeout):
        space.wait("job", int, timeout=0.2)

    began = time.monotonic()
    space.out("job", 2, delay=0.2)
    job = space.claim("job", int)
    job.release(delay=0.2)
    space.claim("job", int).fail("later", delay=0.2)
    assert space.take("job", int) == ("job", 2)
    assert time.monotonic() - began >= 0.6


@pytest.mark.parametrize(
    "options",
    [
        {"priority": 10},
        {"priority": -1},
        {"priority": 1.5},
        {"priority": "5"},
        {"priority": None},
        {"delay": -1},
        {"delay": float("nan")},
        {"delay": float("inf")},
        {"delay": 367 * 86400},
    ],
)
def test_a_bad_schedule_is_refused(space, options):
    with pytest.raises(shardline.Invalid, match=next(iter(options))):
        space.out("job", 1, **options)
    assert space.count("job", int) == (0, 0, 0)


def test_move_changes_the_priority_or_the_space(either_api, space):
    either_api.out_many([("job", n, n % 2) for n in range(6)])
    assert either_api.move("job", int, 1, priority=4) == 3
    assert either_api.move("job", int, 1, priority=4) == 0
    assert space.read("job", int, int) == ("job", 1, 1)

    keyed = space.create_space(space.name + "-keyed", {"job": 1})
    assert either_api.move("job", int, int, to_space=keyed.name) == 6
    assert space.count("job", int, int) == (0, 0, 0)
    assert [keyed.claim("job", n, int).priority for n in range(6)] == [0, 4] * 3
    with pytest.raises(shardline.Invalid):
        either_api.move("job", int, int)


def test_no_move_gives_two_rows_one_number(either_api, space):
    jobs = "job", int, str
    taken, free = (space.create_space(f"{space.name}-{n}") for n in ("taken", "free"))
    space.load([("CCO",), ("CCN",)], "job", number=True)
    taken.load([("CO",), ("CN",)], "job", number=True)
    for number in int, 1, shardline.where(int, gt=0), shardline.ANY:
        with pytest.raises(shardline.Invalid, match="numbers 0 to 1"):
            either_api.move("job", number, str, to_space=taken.name)
    assert either_api.move("job", shardline.where(int, gt=1), str, to_space=taken.name) == 0
    assert either_api.move("job", 0, str, to_space=free.name) == 1
    assert either_api.move(*jobs, to_space=free.name) == 1
    assert free.cancel(*jobs) == 2
    free.load([("CS",)], "job", number=True)
    assert free.read(*jobs) == ("job", 2, "CS")


def test_a_move_of_numbers_that_are_free_in_the_new_space(space):
    other, gpu = (space.create_space(f"{space.name}-{n}") for n in ("other", "gpu"))
    space.load([("CCO",)] * 9 + [("CCCO",)], "job", number=True)
    other.load([("CCS",)] * 10, "job", number=True)
    gpu.load([("CO",), ("CN",)], "job", number=True)
    assert other.move("job", 4, str, to_space=gpu.name) == 1
    assert space.move("job", int, "CCCO", to_space=gpu.name) == 1
    assert space.move("job", shardline.where(int, ge=7), str, to_space=gpu.name) == 2
    for source, number in (space, 0), (space, 4), (other, 9):
        with pytest.raises(shardline.Invalid, match="different"):
            source.move("job", number, str, to_space=gpu.name)
    assert gpu.move("job", int, "CCO", to_space=space.name) == 2


def test_a_take_that_is_interrupted_writes_its_tuple_back_with_its_priority(space, monkeypatch):
    def interrupt(*_):
        raise KeyboardInterrupt

    space.out("job", 1, priority=6)
    monkeypatch.setattr(operations, "decode_tuples", interrupt)
    with pytest.raises(KeyboardInterrupt):
        space.take("job", int)
    assert space.claim("job", int).priority == 6


def pass_on(job):
    job.out("next", job.tuple[1], priority=job.priority)


def test_work_passes_priorities_on(space):
    space.out_many([("job", n) for n in range(50)])
    space.out("job", 50, priority=3)
    finishes = []
    space.work(pass_on, "job", int, until_done=True, on_finish=finishes.append)
    assert tuple(finishes[0])[:2] == (("job", 50), [("next", 50)])
    assert space.claim("next", 50).priority == 3


def test_a_loop_holds_no_claim_while_it_backs_off(space):
    space.out("job", 1)
    for job in space.jobs("job", int, keep_going=True, limit=1):
        with job:
            raise ValueError("bad")
    counts = space.count("job", int)
    assert counts.claimed == counts.delayed
    assert space.claim("job", int).failures == 1


def test_cancellations_are_counted_with_the_job_across_processes(space, spawn):
    space.out("job", 1)
    for _ in range(4):
        worker = spawn("""
            import asyncio
            try:
                with space.claim("job", int, tries=1):
                    raise asyncio.CancelledError
            except asyncio.CancelledError:
                print(space.count("job", int).parked)
        """)
        parked = int(worker.stdout.readline())
    assert parked == 1
    (job,) = space.parked("job", int)
    assert asyncio.CancelledError.__name__ in job.error


def test_a_time_of_whole_milliseconds_is_not_rounded_up(space):
    space.out("job", 1)
    for lease in 16.0995, 16.1:
        job = space.claim("job", int, lease=lease, id="claim")
    for delay in 4.0295, 4.03:
        space.resume(job.id).release(delay=delay, id="release")
    with pytest.raises(shardline.IDMismatch):
        space.resume(job.id).release(delay=4.031, id="release")
