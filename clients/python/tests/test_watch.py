import asyncio
from itertools import islice

import pytest

import shardline
import shardline.aio


def hits(*numbers):
    return [("hit", number) for number in numbers]


def test_a_cursor_goes_on_after_the_last_match_that_was_given(space):
    space.out_many(hits(0, 1, 2, 3))
    watch = space.watch("hit", int)
    assert watch.cursor == ""
    assert list(islice(watch, 2)) == hits(0, 1)
    space.out("hit", 4)
    assert list(islice(space.watch("hit", int, since=watch.cursor), 3)) == hits(2, 3, 4)
    assert list(islice(watch, 3)) == hits(2, 3, 4)
    with pytest.raises(shardline.Timeout):
        next(space.watch("hit", int, since=watch.cursor, timeout=0.1))
    for cursor in [watch.cursor[:-4], "no cursor", 7, b"bytes"]:
        with pytest.raises(shardline.Invalid):
            next(space.watch("hit", int, since=cursor))


def test_asyncio_loses_nothing_when_a_wait_is_cancelled(space, shardline_cluster):
    async def main():
        async with await shardline.aio.connect(shardline_cluster.nodes, space=space.name) as other:
            watch = other.watch("hit", int)
            with pytest.raises(asyncio.TimeoutError):
                await asyncio.wait_for(anext(watch), 0.1)
            waiting = asyncio.gather(anext(watch), anext(watch))
            await other.out_many(hits(0, 1, 2))
            assert sorted(await waiting) == hits(0, 1)
            async for found in other.watch("hit", int, since=watch.cursor):
                return found

    assert asyncio.run(main()) == ("hit", 2)


@pytest.mark.parametrize("has_cursor", [False, True])
def test_a_watch_begins_in_the_space_that_has_the_name_now(space, behind_proxy, has_cursor):
    space.empty_space(space.name)
    space.out_many([("result", 0), ("result", 1)])
    next(earlier := space.watch("result", int))
    watch = behind_proxy.watch("result", int, since=earlier.cursor if has_cursor else None)
    assert next(watch) == ("result", int(has_cursor))
