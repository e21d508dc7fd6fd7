"""Following the matches of a pattern, and the cursor that says how far."""

from __future__ import annotations

import base64
import time
from collections import deque
from collections.abc import Awaitable, Callable
from typing import Generic, TypeVar

from .._transport import wire
from .._transport.call import Steps, seconds
from .._transport.wire import Message
from ..errors import Invalid
from .fields import Tuple, encode_pattern
from .operations import Fields, many, new_call

Result = TypeVar("Result")


class _BaseWatch(Generic[Result]):
    def __init__(
        self,
        drive: Callable[[Steps[None]], Result],
        space: str,
        pattern: Fields,
        since: str | None,
        timeout: float | None,
    ) -> None:
        self._drive, self._space, self._pattern = drive, space, encode_pattern(pattern)
        self._timeout = None if timeout is None else seconds("timeout", timeout)
        # The last reply and its unread tuples change in one step, which no signal can split.
        self._page: tuple[Message, deque[Tuple]] = ({"cursor": _parse(since)}, deque())

    @property
    def cursor(self) -> str:
        """A text that, as since=, goes on just after the last match that this has given."""
        reply, unread = self._page
        cursor: bytes = reply["cursor"]
        if unread:
            cursor += reply["body"] + len(unread).to_bytes(4, "big")
        return base64.urlsafe_b64encode(cursor).decode().rstrip("=")

    def _fill(self) -> Steps[None]:
        began = time.monotonic()
        while not (page := self._page)[1]:
            request = {"op": wire.WATCH, "pattern": self._pattern, "cursor": page[0]["cursor"]}
            call = new_call(self._space, request, lambda reply: (reply, deque(many(reply))))
            if self._timeout is not None:
                call.timeout = max(self._timeout - (time.monotonic() - began), 0)
            following = yield call
            if self._page is page:  # Another task may have got this page first.
                self._page = following


class Watch(_BaseWatch[None]):
    """An iterator that waits for each match. After an exception, it is where it was."""

    def __iter__(self) -> Watch:
        return self

    def __next__(self) -> Tuple:
        if not self._page[1]:
            self._drive(self._fill())
        return self._page[1].popleft()


class AsyncWatch(_BaseWatch[Awaitable[None]]):
    """Watch for asyncio."""

    def __aiter__(self) -> AsyncWatch:
        return self

    async def __anext__(self) -> Tuple:
        if not self._page[1]:
            await self._drive(self._fill())
        return self._page[1].popleft()


def _parse(cursor: str | None) -> bytes:
    if cursor is None:
        return b""
    try:
        return base64.b64decode(cursor + "=" * (-len(cursor) % 4), b"-_", validate=True)
    except (TypeError, ValueError):
        raise Invalid("since must be the cursor of a watch") from None
