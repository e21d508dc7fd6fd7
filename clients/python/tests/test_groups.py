"""Groups of jobs, whose last job appears once the others have ended."""

import asyncio

import pytest

import shardline
from shardline import aio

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


def test_a_member_is_cancelled_and_never_taken(shardline_cluster, space):
    async def take_with_asyncio(*pattern):
        async with await aio.connect(shardline_cluster.addresses, space=space.name) as taker:
            await taker.take(*pattern)

    space.group([("member", 1)], then=("last", 1))
    for take in space.take, space.try_take, lambda *p: asyncio.run(take_with_asyncio(*p)):
        for pattern in ("member", int), (str, int):
            with pytest.raises(shardline.Invalid, match="member of a group"):
                take(*pattern)
    assert space.try_read("last", int) is None
    assert space.cancel("member", int) == 1
    assert space.read("last", int, timeout=30) == ("last", 1)


def test_a_canceller_that_goes_into_native_code_lets_its_group_go_on(space, spawn):
    space.group([("member", 1)], then=("last", 1))
    spawn("""
        import ctypes
        space.cancel("member", int)
        ctypes.PyDLL(None).sleep(600)
    """)
    assert space.read("last", int, timeout=30) == ("last", 1)
