"""Request and reply, with asyncio: a random ticket brings each answer to whoever asked."""

import asyncio
import uuid

from shardline import aio


async def serve(space: aio.Space) -> None:
    async for request in space.jobs("request", str, str):
        async with request:
            _, ticket, text = request.tuple
            request.out("reply", ticket, text.upper())


async def ask(space: aio.Space, text: str) -> str:
    ticket = uuid.uuid4().hex
    await space.out("request", ticket, text)
    _, _, answer = await space.take("reply", ticket, str)
    return answer


async def main() -> None:
    async with await aio.connect() as space:
        server = asyncio.create_task(serve(space))
        print(*await asyncio.gather(ask(space, "hello"), ask(space, "linda")))
        server.cancel()


asyncio.run(main())

# Output: HELLO LINDA
