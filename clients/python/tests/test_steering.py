"""`cancel`, `set`, `top`, and a cancelled `work`."""

import asyncio
import time

import pytest

import shardline
from shardline._requests.fields import encode_pattern

JOB = ("job", int)
CUTOFF = ("cutoff", float)


def test_cancel_removes_waiting_and_delayed_matches_only(either_api):
    space = either_api
    space.out_many(("job", n) for n in range(70_000))
    space.out("job", 70_000, delay=3600)
    space.out("job", 70_001, priority=9)
    space.out("job", -1)
    held = space.claim("job", 5)
    assert space.cancel("job", shardline.where(int, ge=0)) == 70_001
    assert space.count(*JOB) == (1, 1, 0)
    held.release()
    assert space.cancel(*JOB) == 2
    assert space.cancel(*JOB) == 0


def test_an_interrupted_cancel_does_not_make_delayed_tuples_appear(space, proxy):
    space.out("job", 1, delay=3600)

    async def interrupt():
        async with await shardline.aio.connect(proxy.address, space=space.name) as proxied:
            events, task = asyncio.get_running_loop(), asyncio.create_task(proxied.cancel(*JOB))

            def cancel_first(reply):
                if reply.get("count"):
                    events.call_soon_threadsafe(task.cancel)
                return True

            proxy.on_reply = cancel_first
            with pytest.raises(asyncio.CancelledError):
                await task

    asyncio.run(interrupt())
    assert space.count(*JOB) == (0, 0, 0)


def test_set_stores_and_then_replaces(either_api):
    space = either_api
    for cutoff in -8.0, -9.5:
        assert space.update(shardline.set(CUTOFF, ("cutoff", cutoff))).tuple == ("cutoff", cutoff)
        assert list(space.scan(*CUTOFF)) == [("cutoff", cutoff)]
    with pytest.raises(shardline.Invalid, match="the pattern's types"):
        space.update(shardline.set(CUTOFF, ("cutoff", -9)))


def test_jobs_can_set_a_tuple(space):
    def note(job):
        job.update(shardline.set(("last", int), ("last", job.tuple[1])))

    space.out_many(("job", n) for n in range(30))
    space.work(note, *JOB, ahead=0, until_done=True)
    assert list(space.scan("last", int)) == [("last", 29)]


def test_a_job_that_outlasts_every_cancelled_work_is_parked_in_the_end(space, shardline_cluster):
    def hang(_job):
        space.out("started")
        time.sleep(600)

    async def cancel_once_started():
        async with await shardline.aio.connect(shardline_cluster.nodes, space=space.name) as other:
            work = asyncio.create_task(other.work(hang, *JOB, tries=1))
            await other.take("started", timeout=60)
            work.cancel()
            with pytest.raises(asyncio.CancelledError):
                await work

    space.out("job", 1)
    for counts in [(1, 0, 0)] * 3 + [(0, 0, 1)]:
        asyncio.run(cancel_once_started())
        assert space.count(*JOB) == counts
    assert next(space.parked(*JOB)).error.startswith("CancelledError")


def test_top_is_not_refused_for_large_worse_scores_of_the_other_kind(either_api):
    space = either_api
    for n in range(5):
        space.out("result", n + 0.5, "x" * 1_000_000)
    space.out_many([("result", 100 + n, "small") for n in range(5)])
    for limit in 5, 7:
        best = space.top("result", shardline.ANY, str, field=1, limit=limit)
        assert [each[1] for each in best] == [104, 103, 102, 101, 100, 4.5, 3.5][:limit]
    with pytest.raises(shardline.TooLarge):
        space.top("result", shardline.ANY, str, field=1, limit=10)


def test_top_asks_only_the_bags_that_can_hold_the_best(behind_proxy, proxy):
    def asked():
        return [each["pattern"] for each in list(proxy.requests.queue) if "lowest" in each]

    behind_proxy.out_many([("pose", 0.5, -7.5), ("pose", 0, -11)])
    best = behind_proxy.top("pose", float, float, lowest=True, strict_types=True)
    assert best == [("pose", 0.5, -7.5)]
    assert asked() == [encode_pattern(("pose", float, float))]
    assert behind_proxy.top("pose", float, float, limit=1) == best
    assert asked() == [encode_pattern(("pose", float, float))] * 2  # the node covers all four bags


def test_top_still_sees_ints_among_many_float_fields(space):
    space.out_many(
        [("pose", 0.5, 0.5, 0.5, other, -7.5 - i) for i, other in enumerate([0.5, "NA"])]
    )
    assert space.top("pose", *[float] * 5, lowest=True) == [("pose", 0.5, 0.5, 0.5, 0.5, -7.5)]
    space.out("pose", 0.5, 0, 0.5, 0.5, -8.0)
    with pytest.raises(shardline.Invalid, match="among the best"):
        space.top("pose", *[float] * 5, lowest=True)


def test_top_never_leaves_out_a_better_score_of_the_other_kind(either_api):
    space = either_api
    space.out_many([("score", -7.5), ("score", -30), ("pose", -8.5, 0), ("pose", -7.5, 0.5)])
    assert space.top("score", shardline.where(float, gt=-20), lowest=True) == [("score", -7.5)]
    assert space.top("score", float, limit=1) == [("score", -7.5)]
    assert space.top("score", shardline.ANY, lowest=True) == [("score", -30), ("score", -7.5)]
    for pattern in ("score", float), ("pose", float, float):
        with pytest.raises(shardline.Invalid, match="among the best"):
            space.top(*pattern, field=1, lowest=True)
    space.out_many([("pose", -9.5, "NA"), ("pose", -10.5, 2)])
    for rmsd in float, shardline.where(float, lt=1.5):
        with pytest.raises(shardline.Invalid, match="among the best"):
            space.top("pose", float, rmsd, field=1, lowest=True)
    assert space.top("pose", float, shardline.where(float, gt=0, lt=1.5), field=1) == [
        ("pose", -7.5, 0.5)
    ]
