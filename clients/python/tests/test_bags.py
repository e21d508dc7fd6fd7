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
            return chosen

    assert asyncio.run(main()).width == "ordered"
