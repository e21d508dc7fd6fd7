"""Groups of jobs, whose last job appears once the others have ended."""

import asyncio
import sys
import threading
import time

import pytest

import shardline
from shardline import aio
from shardline._transport.engine import Engine

MEMBERS = [("part", 7, n) for n in range(3)]


def test_the_last_job_follows_the_results(space):
    space.group(MEMBERS, then=("reduce", 7), priority=2)
    for job in space.jobs("part", int, int, until_done=True):
        with job:
            assert space.try_read("reduce", int) is None
            job.out("energy", *job.tuple[1:])
    assert space.try_take("reduce", int) == ("reduce", 7)
    assert space.count("energy", 7, int).waiting == 3


def test_cancelled_members_have_ended(space):
    space.group(MEMBERS, then=("reduce", 7), delay=3600)
    assert space.cancel("part", int, int) == 3
    assert space.take("reduce", int) == ("reduce", 7)


def test_a_cancelled_last_job_never_appears(space):
    space.group(MEMBERS, then=("reduce", 7))
    assert space.cancel("reduce", int) == 1
    space.cancel("part", int, int)
    space.wait("part", int, int)
    assert space.try_read("reduce", int) is None


def test_a_result_after_a_job_s_group_is_no_member(space):
    def split(job):
        job.group(MEMBERS, then=("reduce", 7))
        job.out("note", 7)

    space.out("ligand", 7)
    space.work(split, "ligand", int, until_done=True)
    space.work(lambda job: None, "part", int, int, until_done=True)
    assert space.try_take("reduce", int) == ("reduce", 7)
    assert space.try_take("note", int) == ("note", 7)


def test_asyncio_writes_a_group(shardline_cluster, space):
    async def write():
        async with await shardline.aio.connect(shardline_cluster.addresses, space=space.name) as s:
            await s.group([], then=("reduce", 7))

    asyncio.run(write())
    assert space.try_take("reduce", int) == ("reduce", 7)


def test_an_endless_group_is_refused(space):
    with pytest.raises(shardline.TooLarge, match="a group may have"):
        space.group(iter(lambda: ("part", 7, 0), None), then=("reduce", 7))
    assert space.count("part", int, int).waiting == 0


@pytest.mark.parametrize("remove", ["take", "cancel"])
def test_an_idle_taker_of_a_member_lets_its_group_go_on(space, behind_proxy, remove):
    space.group([("member", 1)], then=("last", 1))
    getattr(behind_proxy, remove)("member", int)
    assert space.read("last", int, timeout=30) == ("last", 1)
    behind_proxy.out("next", 1)


@pytest.mark.parametrize(
    "remove", ["space.take", "space.cancel", "await (await aio.connect(space=space.name)).take"]
)
def test_a_taker_that_goes_into_native_code_lets_its_group_go_on(space, spawn, remove):
    space.group([("member", 1)], then=("last", 1))
    spawn(f"""
        import asyncio, ctypes
        from shardline import aio
        sleep_with_the_lock = ctypes.PyDLL(None).sleep
        async def main():
            {remove}("member", int)
            sleep_with_the_lock(600)
        asyncio.run(main())
    """)
    assert space.read("last", int, timeout=30) == ("last", 1)


def test_a_member_whose_take_is_interrupted_at_the_last_moment_holds_its_group(space):
    def interrupt(frame, event, _argument):
        if event == "return" and frame.f_code.co_name == "_run":
            raise KeyboardInterrupt

    space.group([("member", 1)], then=("last", 1))
    sys.setprofile(interrupt)  # raising also removes it
    with pytest.raises(KeyboardInterrupt):
        space.take("member", int)
    time.sleep(4)  # longer than a group waits after a notice of delivery
    assert space.try_read("last", int) is None
    assert space.try_take_many("member", int, limit=2) == [("member", 1)]
    assert space.read("last", int, timeout=30) == ("last", 1)


def test_many_asyncio_takes_of_members_end_at_once(shardline_cluster, space):
    count = 10_000
    space.group([("member", n) for n in range(count)], then=("last", 1))

    async def main():
        async with await aio.connect(shardline_cluster.addresses, space=space.name) as taker:
            return await asyncio.gather(*(taker.take("member", int) for _ in range(count)))

    assert len(set(asyncio.run(asyncio.wait_for(main(), 90)))) == count
    assert space.read("last", int, timeout=30) == ("last", 1)


def test_an_asyncio_take_gives_no_member_back_after_the_last_job(
    shardline_cluster, space, monkeypatch
):
    space.group([("member", 1)], then=("last", 1))
    announced, announce = threading.Event(), Engine.announce_delivery

    def note_and_announce(engine, take):
        announced.set()
        announce(engine, take)

    monkeypatch.setattr(Engine, "announce_delivery", note_and_announce)

    async def main():
        async with await aio.connect(shardline_cluster.addresses, space=space.name) as taker:
            take = asyncio.create_task(taker.take("member", int))
            while not announced.wait(0.1) and not take.done():
                await asyncio.sleep(0)
            space.read("last", int, timeout=30)  # The event loop is busy meanwhile.
            take.cancel()
            await asyncio.wait([take])

    asyncio.run(main())
    assert space.try_read("member", int) is None
