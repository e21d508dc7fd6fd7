"""More blocked calls than a client has slots, against a real node."""

import asyncio

import pytest

from shardline import aio
from shardline._transport import wire


@pytest.mark.parametrize("kind", ["take", "named take", "open take", "read", "claim"])
def test_each_gets_its_match_while_the_others_stay_blocked(
    kind, space, shardline_cluster, monkeypatch
):
    monkeypatch.setattr(wire, "MAX_SLOTS", 64)
    # The last call gets a slot only after two sets of twelve have been cancelled to make way.
    monkeypatch.setattr(wire, "SPARE_SLOTS", 16)
    count = 100

    async def wait_for(client, n):
        if kind == "claim":
            return (await client.claim("reply", n)).tuple
        if kind == "read":
            return await client.read("reply", n)
        name = f"take{n}" if kind == "named take" else None
        return await client.take(str if kind == "open take" else "reply", n, id=name)

    async def main():
        async with await aio.connect(shardline_cluster.nodes, space=space.name) as client:
            waits = [asyncio.create_task(wait_for(client, n)) for n in range(count)]
            await asyncio.sleep(0)
            await client.out("reply", count - 1)
            assert await waits[-1] == ("reply", count - 1)
            await client.out_many(("reply", n) for n in range(count - 1))
            assert await asyncio.gather(*waits) == [("reply", n) for n in range(count)]

    asyncio.run(asyncio.wait_for(main(), 60))
