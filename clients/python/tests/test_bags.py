import asyncio

import pytest

import shardline
import shardline.aio


def test_the_owner_chooses_a_bags_width(space):
    narrow = space.bag("job", int)
    assert (narrow.width, len(narrow.shards), narrow.draining) == ("auto", 1, [])
    wide = space.set_bag("job", int, width="wide")
    assert wide.width == "wide"
    assert len(wide.shards) > 1
    assert wide.shards[0] == narrow.shards[0]
    for pattern, width in [(("job", 1), "wide"), (("job", int), "tall"), (("job", int), b"wide")]:
        with pytest.raises(shardline.Invalid):
            space.set_bag(*pattern, width=width)


def test_asyncio_chooses_it_too(space, shardline_cluster):
    async def main():
        async with await shardline.aio.connect(shardline_cluster.nodes, space=space.name) as other:
            chosen = await other.set_bag("job", int, width="ordered")
            assert await other.bag("job", int) == chosen
            assert await other.set_bag("job", int, keep=5) == chosen._replace(keep=5, field=1)
            return chosen

    assert asyncio.run(main()).width == "ordered"


def test_a_bag_keeps_its_best(space):
    score = ("score", int, float)
    space.out_many(("score", i, -float(i)) for i in range(10))
    for settings in [{"keep": 3}, {"keep": 0}, {"keep": -1}, {"keep": 30.0}, {"field": 2}, {}]:
        with pytest.raises(shardline.Invalid):
            space.set_bag(*score, **settings)
    info = space.set_bag(*score, keep=3, field=2, lowest=True, confirm=True)
    assert (info.keep, info.field, info.lowest) == (3, 2, True)
    space.out_many([("score", 10, -8.5), ("score", 11, 0.5)])
    assert [found[1] for found in space.scan(*score)] == [8, 9, 10]
    assert space.set_bag(*score, keep="all").keep is None
