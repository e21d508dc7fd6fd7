"""The requests of one transfer, of which several are on their way at once."""

from __future__ import annotations

import queue
import threading
import time
import weakref
from collections.abc import Iterator
from contextlib import contextmanager

from .._requests.operations import new_call
from .._transport.call import Call, ignore, seconds
from .._transport.lifecycle import Client
from .._transport.link import Link
from .._transport.wire import GET_PIECE, PING, VALUES, Message
from ..errors import Closed, DiskFull, NoValue, Overloaded

_RETRY_SECONDS = 0.5
_TICK_SECONDS = 1.0
# So much may be on its way to the node. The requests that keep puts alive wait behind it.
_UPLOAD_BYTES = 4 << 20


class _Uploads:
    """The bytes of all the pieces that a link has sent, and of those known to have arrived."""

    def __init__(self) -> None:
        self.turn = threading.Lock()
        self.sent = self.arrived = 0


_uploads: weakref.WeakKeyDictionary[Link, _Uploads] = weakref.WeakKeyDictionary()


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
        uploads = _uploads.setdefault(self._client.link(), _Uploads())
        (self._upload if request.get("body") else self._submit)(call, uploads)
        return call

    def _upload(self, call: Call[Message], uploads: _Uploads) -> None:
        """While too many pieces are on their way, another waits for a ping that follows them.

        Their own answers would not do, since one shard that is down would hold up all puts.
        """
        while not uploads.turn.acquire(timeout=_TICK_SECONDS):
            self.call({"op": PING})  # This heeds the time-out and a stop.
        try:
            if uploads.sent - uploads.arrived >= _UPLOAD_BYTES:
                self.call({"op": PING})
            self._submit(call, uploads)
            uploads.sent += len(call.request["body"])
        finally:
            uploads.turn.release()

    def _submit(self, call: Call[Message], uploads: _Uploads) -> None:
        ahead, watched = uploads.sent, weakref.ref(call)  # A cycle would keep its piece in memory.

        def note_end() -> None:
            if (ended := watched()) and ended.reply is not None:
                uploads.arrived = max(uploads.arrived, ahead)
            self._wake_ups.put(None)

        call.timeout, call.notify = self._timeout, note_end
        self._open.add(call)
        self._client.link().submit(call)

    @contextmanager
    def repeating(self, request: Message, every: float) -> Iterator[None]:
        """Have the link's thread make a request now and then, whatever the block waits for."""
        ended = threading.Event()
        try:
            self._client.link().repeat(request, every, ended.is_set)
            yield
        finally:
            ended.set()

    def send(self, request: Message) -> None:
        """Make a request whose answer does not matter."""
        if not self._client.closed:
            self._open.discard(self.start(request))

    def call(self, request: Message, space: str | None = None) -> Message:
        return self.result(self.start(request, space))

    def result(self, call: Call[Message]) -> Message:
        """Wait out overload, and for a job also a full disk."""
        while True:
            self.pause(0 if call.ended else _TICK_SECONDS)
            if call.reply is not None:
                self._open.discard(call)
                return call.reply | {"space": call.request.get("space")}
            if call.error is not None:
                self._open.discard(call)
                call = self._retry(call)

    def _retry(self, call: Call[Message]) -> Call[Message]:
        error = call.failure()
        is_result = "for_claim" in call.request and "as_state" not in call.request
        passing = (Overloaded, DiskFull) if is_result else Overloaded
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
