"""The requests of one transfer, of which several are on their way at once."""

from __future__ import annotations

import queue
import time
from collections.abc import Callable
from functools import partial

from .._requests.operations import new_call
from .._transport.call import Call, ignore, seconds
from .._transport.lifecycle import Client
from .._transport.wire import GET_PIECE, VALUES, Message
from ..errors import Closed, DiskFull, NoValue, Overloaded

_RETRY_SECONDS = 0.5
_TICK_SECONDS = 1.0


class Calls:
    """One thread makes the calls, and any may `stop` them."""

    def __init__(self, client: Client, timeout: float | None) -> None:
        self._client = client
        self._timeout = None if timeout is None else seconds("timeout", timeout)
        self._wake_ups: queue.SimpleQueue[None] = queue.SimpleQueue()
        self._open: set[Call[Message]] = set()
        self._is_stopped = False

    def stop(self) -> None:
        self._is_stopped = True
        self._wake_ups.put(None)

    def start(
        self, request: Message, space: str | None = None, *, after_earlier_jobs: bool = False
    ) -> Call[Message]:
        call = new_call(space, request, dict)
        call.follows_earlier_jobs = after_earlier_jobs or request["op"] == VALUES
        call.timeout, call.notify = self._timeout, partial(self._wake_ups.put, None)
        self._open.add(call)
        self._client.link().submit(call)
        return call

    def send(self, request: Message) -> None:
        """Make a request whose answer does not matter."""
        if not self._client.closed:
            self._open.discard(self.start(request))

    def call(self, request: Message, space: str | None = None) -> Message:
        return self.result(self.start(request, space))

    def result(self, call: Call[Message], tick: Callable[[], object] = ignore) -> Message:
        """Wait out overload, and for a job also a full disk. tick is called now and then."""
        while True:
            tick()
            self.pause(0 if call.ended else _TICK_SECONDS)
            if call.reply is not None:
                self._open.discard(call)
                return call.reply | {"space": call.request["space"]}
            if call.error is not None:
                self._open.discard(call)
                call = self._retry(call)

    def _retry(self, call: Call[Message]) -> Call[Message]:
        error = call.failure()
        passing = (Overloaded, DiskFull) if "for_claim" in call.request else Overloaded
        own = {k: v for k, v in call.request.items() if k not in ("slot", "seq", "stamp")}
        if isinstance(error, NoValue) and own["op"] == GET_PIECE and not call.follows_earlier_jobs:
            return self.start(own, after_earlier_jobs=True)
        if not isinstance(error, passing) or self._timeout is not None:
            raise error
        time.sleep(_RETRY_SECONDS)
        return self.start(own)

    def pause(self, longest: float) -> None:
        """Wait until a call has ended, or for so many seconds."""
        try:
            self._wake_ups.get(timeout=longest)
        except queue.Empty:
            self._client.link()  # It raises if the client has been closed.
        if self._is_stopped:
            raise Closed("the call was cancelled")

    def abandon(self) -> None:
        """Give up the calls whose results have not been collected."""
        while self._open and not self._client.closed:
            self._client.link().abandon(self._open.pop(), ignore)
