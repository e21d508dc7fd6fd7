"""Settings, which name the version that was read before them."""

import asyncio
from concurrent.futures import ThreadPoolExecutor

from shardline import aio


def test_contrary_settings_at_once_all_end(shardline_cluster, space):
    def choose(keep):
        return space.set_bag("best", int, keep=keep, timeout=60).keep

    async def toggle():
        async with await aio.connect(shardline_cluster.addresses, space=space.name) as s:
            await asyncio.gather(*(f("job", int, timeout=60) for f in [s.pause, s.unpause] * 50))

    with ThreadPoolExecutor(20) as pool:
        assert all(pool.map(choose, range(1, 21)))
    asyncio.run(toggle())
