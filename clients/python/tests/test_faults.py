"""Lost replies, broken connections, cancelled tasks and dead nodes."""

import asyncio
import random
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

import shardline
from shardline import ANY, aio
from shardline._transport import wire
from support import eventually

PATTERNS = [("job", int), (ANY, int)]


@pytest.mark.parametrize("pattern", PATTERNS)
def test_a_lost_reply_repeats_no_effect(space, proxy, behind_proxy, pattern):
    seen = set()

    def lose_each_answer_once(reply):
        if not reply["seq"] or "offer" in reply or reply["seq"] in seen:
            return True
        seen.add(reply["seq"])
        proxy.cut()
        return False

    proxy.on_reply = lose_each_answer_once
    behind_proxy.out_many(("job", i) for i in range(3))
    assert behind_proxy.take(*pattern) == ("job", 0)
    with behind_proxy.claim(*pattern) as job:
        job.update(shardline.add(("done", float), 1, 1.0, initial=("done", 0.0)))
    assert proxy.connections >= 5
    assert space.count("job", int) == (1, 0, 0)
    assert space.read("done", float) == ("done", 1.0)


@pytest.mark.parametrize("pattern", PATTERNS)
def test_a_blocked_take_resumes_after_each_broken_connection(space, proxy, behind_proxy, pattern):
    with ThreadPoolExecutor() as pool:
        blocked = pool.submit(behind_proxy.take, *pattern)
        for _ in range(4):
            proxy.await_request(wire.IN)
            proxy.cut()
        space.out("job", 1)
        assert blocked.result(30) == ("job", 1)


def test_a_claim_outlives_a_broken_connection_by_many_leases(space, proxy, behind_proxy):
    space.out("job", 1)
    with behind_proxy.claim("job", int, lease=1):
        proxy.cut()
        with pytest.raises(shardline.Timeout):
            space.read("job", int, timeout=3)
    assert space.count("job", int) == (0, 0, 0)


def test_a_job_claimed_ahead_goes_back_when_the_loop_dawdles(space, proxy, behind_proxy):
    space.out_many(("job", i) for i in range(200))
    loop = behind_proxy.jobs("job", int)
    done = 0
    for job in loop:
        with job:
            done += 1
        if "pattern" in proxy.await_request(wire.FINISH):
            break
    assert done < 200
    eventually(lambda: space.count("job", int) == (200 - done, 0, 0))
    assert next(loop).failures == 0


def test_an_explicit_finish_in_a_loop_claims_ahead_unless_it_is_named(space, proxy, behind_proxy):
    space.out_many(("job", i) for i in range(100))
    claimed_ahead = {True: 0, False: 0}
    for job in behind_proxy.jobs("job", int, until_done=True):
        named = job.tuple[1] % 2 == 0
        job.out("result", job.tuple[1])
        job.finish(id=f"finish {job.tuple[1]}" if named else None)
        claimed_ahead[named] += "pattern" in proxy.await_request(wire.FINISH)
    assert claimed_ahead[False] > claimed_ahead[True] == 0
    assert sorted(space.scan("result", int)) == [("result", i) for i in range(100)]


def test_until_done_outwaits_a_job_that_another_worker_holds(space, proxy, behind_proxy):
    def work():
        return [job.finish() for job in behind_proxy.jobs("job", int, until_done=True)]

    space.out("job", 1)
    held = space.claim("job", int)
    with ThreadPoolExecutor() as pool:
        worker = pool.submit(work)
        proxy.await_request(wire.WAIT)
        held.release()
        assert len(worker.result(30)) == 1


@pytest.mark.parametrize("pattern", PATTERNS)
def test_time_outs_that_race_with_outs_lose_no_tuple(space, pattern):
    stop, taken = threading.Event(), []

    def take():
        while not stop.is_set():
            try:
                taken.append(space.take(*pattern, timeout=random.random() / 500)[1])
            except shardline.Timeout:
                continue

    with ThreadPoolExecutor() as pool:
        takers = [pool.submit(take) for _ in range(4)]
        for i in range(300):
            space.out("job", i)
        stop.set()
    assert [taker.result() for taker in takers] == [None] * 4
    assert sorted(taken + [i for _, i in space.scan("job", int)]) == list(range(300))


@pytest.mark.parametrize("pattern", PATTERNS)
@pytest.mark.parametrize("method", ["take", "claim"])
def test_cancelled_tasks_lose_no_tuple(space, shardline_cluster, pattern, method):
    async def race(shared, i):
        task = asyncio.create_task(getattr(shared, method)(*pattern))
        await asyncio.sleep(0)
        await shared.out("job", i)
        task.cancel()
        (outcome,) = await asyncio.gather(task, return_exceptions=True)
        if isinstance(outcome, aio.Job):
            await outcome.finish()
            return outcome.tuple
        return None if isinstance(outcome, asyncio.CancelledError) else outcome

    async def races():
        async with await aio.connect(shardline_cluster.nodes, space=space.name) as shared:
            return await asyncio.gather(*(race(shared, i) for i in range(300)))

    delivered = [outcome for outcome in asyncio.run(races()) if outcome is not None]
    assert sorted(delivered + list(space.scan("job", int))) == [("job", i) for i in range(300)]


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
def test_workers_fail_over_from_their_only_known_node(trio, fault):
    def work():
        for job in space.jobs("job", int, until_done=True):
            with job:
                job.out("result", job.tuple[1])

    first = trio.nodes[0]
    with shardline.connect(first) as space, ThreadPoolExecutor() as pool:
        space.out_many(("job", i) for i in range(2000))
        workers = [pool.submit(work) for _ in range(4)]
        space.read("result", 100)
        trio.signal(first, fault)
        try:
            assert [worker.result(90) for worker in workers] == [None] * 4
            assert sorted(space.scan("result", int)) == [("result", i) for i in range(2000)]
        finally:
            if fault == signal.SIGSTOP:
                trio.kill(first)
