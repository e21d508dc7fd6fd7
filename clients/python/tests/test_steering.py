"""`cancel`, `set`, a cancelled `work`, and what a cluster of version 1 refuses."""

import asyncio
import time

import pytest

import shardline
from shardline._requests.fields import encode_pattern
from shardline._transport import wire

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


@pytest.fixture
def old_space(proxy, space):
    """A cluster that tells of no version, as release 0.1 does."""
    proxy.hidden.add("cluster_version")
    with shardline.connect(proxy.address, space=space.name) as proxied:
        yield proxied


@pytest.mark.parametrize(
    "call",
    [
        lambda space: space.out("job", 1, priority=1),
        lambda space: space.out_many([("job", 1)], delay=1),
        lambda space: space.move(*JOB, priority=1),
        lambda space: space.try_read("job", shardline.where(int, gt=0)),
        lambda space: space.top(*JOB),
        lambda space: space.update(shardline.set(CUTOFF, ("cutoff", 1.0))),
    ],
    ids=["priority", "delay", "move", "range", "top", "set"],
)
def test_what_release_0_1_calls_invalid_is_a_version_mismatch(old_space, proxy, call):
    def refuse(reply):
        reply.update(code="invalid", message="malformed")
        return True

    proxy.on_reply = refuse
    with pytest.raises(shardline.VersionMismatch, match="cluster version 2"):
        call(old_space)


def test_nothing_is_sent_that_release_0_1_would_ignore_or_misread(old_space, proxy):
    old_space.out_many([("job", 1), ("job", 2)])
    job = old_space.claim(*JOB)
    with pytest.raises(shardline.VersionMismatch):
        job.release(delay=60)
    assert old_space.cancel(*JOB) == 1
    assert old_space.count(*JOB) == (0, 1, 0)
    sent = list(proxy.requests.queue)
    assert not [each for each in sent if "delay_ms" in each or each.get("area") == wire.DELAYED]


def test_after_is_refused_at_once_under_cluster_version_1(old_space):
    old_space.out_many([("job", 1), ("rescore", 1)])
    with pytest.raises(shardline.VersionMismatch, match="after="):
        old_space.wait("rescore", int, after=JOB, timeout=5)
    with pytest.raises(shardline.VersionMismatch, match="after="):
        next(old_space.jobs("rescore", int, after=JOB, until_done=True))
    assert old_space.count("rescore", int) == (1, 0, 0)


def test_cancel_asks_for_the_version_before_it_skips_delayed_jobs(old_space, proxy, space):
    def tell_of_the_raise(reply):
        reply["cluster_version"] = wire.SETTLE_VERSION
        return True

    space.out("job", 1, delay=3600)
    proxy.hidden.clear()
    proxy.on_reply = tell_of_the_raise
    assert old_space.cancel(*JOB) == 1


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
    kinds = float, int
    assert set(asked()) == {encode_pattern(("pose", a, b)) for a in kinds for b in kinds}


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
