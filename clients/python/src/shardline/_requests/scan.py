"""The pages of a scan, of which several are on their way while the caller reads one."""

from __future__ import annotations

import os
from collections.abc import Callable
from dataclasses import dataclass
from typing import Generic, TypeVar

from .._transport.call import Call, ignore, seconds
from .._transport.lifecycle import Client
from .._transport.link import Link
from .._transport.wire import Message
from .operations import Fields, new_call, scan

# What the caller waits on: a lock or a future.
Signal = TypeVar("Signal")

_PAGES_IN_FLIGHT = 4


@dataclass
class _Asked(Generic[Signal]):
    call: Call[Message]
    link: Link
    ended: Signal


class Scan(Generic[Signal]):
    """Until `done`, wait on `next_signal` and then `pop` a page. Always `close` it.

    Later pages stay in the first one's space, so they fail if that is emptied.
    """

    def __init__(
        self,
        client: Client,
        space: str,
        pattern: Fields,
        area: int,
        timeout: float | None,
        new_signal: Callable[[], tuple[Signal, Callable[[], object]]],
    ) -> None:
        self._client, self._space, self._new_signal = client, space, new_signal
        self._timeout = None if timeout is None else seconds("timeout", timeout)
        self._request = {**scan(space, pattern, area).request, "split": True}
        # The cursors that are left, in order. The first page has an empty one.
        self._rest = [b""]
        self._asked: dict[bytes, _Asked[Signal]] = {}

    @property
    def done(self) -> bool:
        return not self._rest

    def next_signal(self) -> Signal:
        self._ask_ahead()
        return self._asked[self._rest[0]].ended

    def pop(self) -> Message:
        call = self._asked.pop(self._rest[0]).call
        if (reply := call.reply) is None:
            raise call.failure()
        self._request["space"] = call.request["space"]
        self._rest[:1] = filter(None, (reply.get("cursor"), *reply.get("later", ())))
        self._ask_ahead()
        return reply

    def close(self) -> None:
        for asked in self._asked.values():
            if asked.link.pid == os.getpid():
                asked.link.abandon(asked.call, ignore)
        self._asked.clear()

    def _ask_ahead(self) -> None:
        link = self._client.link()
        # After a fork, the parent's calls will never end here.
        self._asked = {cursor: a for cursor, a in self._asked.items() if a.link is link}
        for place, cursor in enumerate(self._rest):
            # The first is always asked for, though a split may have put it before a full window.
            if place > 0 and len(self._asked) >= _PAGES_IN_FLIGHT:
                break
            if cursor not in self._asked:
                request = {**self._request, "cursor": cursor} if cursor else dict(self._request)
                call = new_call(None if cursor else self._space, request, dict)
                call.timeout = self._timeout
                ended, call.notify = self._new_signal()
                self._asked[cursor] = _Asked(call, link, ended)
                link.submit(call)
