"""How an executor's calls enter the space, and how their outcomes come back."""

from __future__ import annotations

import threading
import time
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import partial
from typing import TypeVar

import msgpack

from .._requests import operations
from .._requests.fields import Tuple, encode_pattern
from .._transport import wire
from .._transport.call import Call, ignore
from ..blocking import Space
from ..errors import Closed, DiskFull, Overloaded, Refused, ScanLost, Timeout, Unavailable
from . import signs, tuples

T = TypeVar("T")

# How often a request is offered to a space that is full, or to a cluster that is overloaded.
_ROOM_SECONDS = 1.0
# After this long without an outcome, an executor asks whether its calls still exist.
_QUIET_SECONDS = 3.0
# No outcome is delivered while it asks, so it does not wait long.
_ASKING_SECONDS = 3.0


def despite_overload(request: Callable[[], T]) -> T:
    while True:
        with suppress(Overloaded):
            return request()
        time.sleep(_ROOM_SECONDS)


class _Listener(Space):
    """Calls on_quiet now and then while a read waits. It is for a thread that gets no signals."""

    def __init__(self, space: Space, on_quiet: Callable[[], object]) -> None:
        super().__init__(space._client, space.name)
        self._on_quiet = on_quiet

    def _run(self, call: Call[T], timeout: float | None = None) -> T:
        ended = threading.Event()
        call.notify, call.timeout = ended.set, timeout
        self._client.link().submit(call)
        while not ended.wait(_QUIET_SECONDS):
            with suppress(Overloaded, ScanLost):
                self._on_quiet()
        if call.reply is None:
            raise call.failure()
        return call.collect()


class Mailbox:
    """That of an executor without a name. Each outcome is removed as it is collected."""

    keeps_outcomes = False

    def __init__(self, space: Space, name: str) -> None:
        self._space, self._name = space, name
        self._outcomes = tuples.outcomes_of(name), int, int, bytes
        # The outcomes that have left the space, and may not have reached their futures.
        self._taken: deque[Tuple] = deque()
        self._last_crash: Tuple | None = None
        self._taking = threading.Lock()
        self._is_closed = self._has_sign = False

    def _calls(self, number: object = int) -> Tuple:
        return tuples.CALL, self._name, number, bytes, bytes

    def send(self, calls: list[Tuple]) -> None:
        if not self._has_sign:
            self._space.out(*tuples.sign_of(self._name))
            self._has_sign = True
        self._space.out_many(calls)

    def earlier_calls(self) -> Iterator[int]:
        """Yield the numbers of those that other processes have sent."""
        yield from ()

    def outcomes(self, on_quiet: Callable[[], object]) -> Iterator[Tuple]:
        """It waits with a read, so that no outcome is on its way here during on_quiet."""
        listener = _Listener(self._space, on_quiet)
        while True:
            despite_overload(partial(listener.read, *self._outcomes))
            self._take_some()
            yield from self._hand_over()

    def present_outcomes(self) -> Iterator[Tuple]:
        """Yield at least those that exist now and have not been delivered."""
        if self._last_crash is not None:
            yield self._last_crash
        while self._take_some():
            yield from self._hand_over()

    def _take_some(self) -> bool:
        take = partial(self._space.try_take_many, *self._outcomes, limit=wire.MAX_BATCH_TUPLES)
        with self._taking:
            if self._is_closed:
                raise Closed("the client was closed")
            self._taken += despite_overload(take)
        return bool(self._taken)

    def _hand_over(self) -> Iterator[Tuple]:
        while self._taken:
            yield self._taken[0]
            self._taken.popleft()

    def may_have_calls(self) -> bool:
        """Return False only if no call is left in any state, and all outcomes can be seen."""
        space, calls = self._space, self._calls()
        wait = {"op": wire.WAIT, "pattern": encode_pattern(calls)}
        count = partial(space.count, *calls, timeout=_ASKING_SECONDS)
        try:
            if space.try_read(*calls, timeout=_ASKING_SECONDS) or any(count()):
                return True
            space._run(operations.new_call(space.name, wait, ignore), _ASKING_SECONDS)
            return any(count())  # A wait passes over parked calls.
        except (Timeout, Unavailable):
            return True

    def cancel(self, number: object) -> list[int]:
        """Remove some matching calls that no worker holds, and return their numbers."""
        limit = wire.MAX_BATCH_TUPLES if number is int else 1
        calls = self._calls(number)
        # Those that have said `Later` come first, so that none escapes by falling due.
        delayed = operations.take_many(self._space.name, wire.INP, calls, limit, None)
        delayed.request["area"], delayed.discards = wire.DELAYED, True
        taken = self._space._run(delayed) or self._space.try_take_many(*calls, limit=limit)
        return [call[2] for call in taken]

    def keep_cancellation(self, number: int) -> None:
        """Note that a call has been removed without an outcome."""
        self._has_sign = False  # That may have been removed too.

    def report_crashes(self, deliver: Callable[[Tuple], None]) -> None:
        """Turn each parked call into an outcome, for ever."""
        while True:
            despite_overload(partial(self._report_next_crashes, deliver))

    def _report_next_crashes(self, deliver: Callable[[Tuple], None]) -> None:
        self._on_parked(wire.RD, int)
        is_kept = True
        for job in self._space.parked(*self._calls()):
            first, number = self._outcomes[0], job.tuple[2]
            outcome = first, number, tuples.CRASHED, tuples.join(job.error.encode())
            self._last_crash = outcome
            if is_kept := is_kept and self._keep(outcome):
                self._on_parked(wire.INP, number)
            deliver(outcome)
        if not is_kept:
            time.sleep(_ROOM_SECONDS)

    def _keep(self, outcome: Tuple) -> bool:
        """Return False if it has yet to be stored. Its ID makes that happen once."""
        try:
            if self.keeps_outcomes:
                self._space.out(*outcome, id=f"{outcome[0]}/{outcome[1]}")
        except DiskFull:
            return False
        return True

    def _on_parked(self, op: int, number: object) -> None:
        call = operations.probe(self._space.name, op, self._calls(number))
        call.request["area"], call.discards = wire.PARKED, True
        self._space._run(call)

    def close(self, timeout: float, *, may_have_calls: bool) -> None:
        """Stop collecting, withdraw the calls that have not started, and remove the outcomes."""
        self._is_closed = True
        self._space.cancel(*tuples.sign_of(self._name), timeout=timeout)
        if may_have_calls:
            self._space.cancel(*self._calls(), timeout=timeout)
            time.sleep(signs.TRUSTED_SECONDS)
        if self._taking.acquire(timeout=timeout):
            self._taking.release()
            self._delete_values(*(outcome[3] for outcome in self._taken.copy()), timeout=timeout)
            self.clear(timeout)

    def clear(self, timeout: float | None = None) -> None:
        """Remove the outcomes that are stored, and their values."""
        for outcome in self._space.scan(*self._outcomes, timeout=timeout):
            self._delete_values(outcome[3], timeout=timeout)
        self._space.cancel(*self._outcomes, timeout=timeout)

    def _delete_values(self, *joined: bytes, timeout: float | None) -> None:
        for ref in {ref for parts in joined for ref in tuples.refs(parts)}:
            self._space.delete_value(ref, timeout=timeout)


class NamedMailbox(Mailbox):
    """It keeps outcomes, and a record of each batch of calls.

    A batch is recorded before it is sent, under a request ID of its own. So any process can send
    every recorded batch again, and each call is still in the space once.
    """

    keeps_outcomes = True

    def __init__(self, space: Space, name: str) -> None:
        super().__init__(space, name)
        self._records = f"shardline.sent/{name}", bytes
        # The cancelled calls whose outcomes have found no room yet.
        self._unkept: deque[int] = deque()
        self._keeping = threading.Lock()

    def send(self, calls: list[Tuple]) -> None:
        record = self._records[0], msgpack.packb(calls)
        self._space.out(*record)
        try:
            self._send_once(calls)
        except Refused:
            despite_overload(partial(self._space.try_take, *record))
            raise

    def _send_once(self, calls: list[Tuple]) -> None:
        self._space.out_many(calls, id=f"{self._records[0]}/{calls[0][2]}")

    def _recorded(self) -> Iterator[list[Tuple]]:
        for _, record in self._space.scan(*self._records):
            yield list(msgpack.unpackb(record, use_list=False))

    def earlier_calls(self) -> Iterator[int]:
        batches = list(self._recorded())
        ended = {outcome[1] for outcome in self._space.scan(*self._outcomes)}
        for calls in batches:
            numbers = [call[2] for call in calls]
            if ended.isdisjoint(numbers):
                self._send_once(calls)
            yield from numbers

    def outcomes(self, on_quiet: Callable[[], object]) -> Iterator[Tuple]:
        def catch_up() -> None:
            self._keep_cancellations()
            on_quiet()

        following = _Listener(self._space, catch_up).watch(*self._outcomes).__next__
        while True:
            yield despite_overload(following)

    def present_outcomes(self) -> Iterator[Tuple]:
        return self._space.scan(*self._outcomes)

    def cancel(self, number: object) -> list[int]:
        """A claim turns a call into its outcome in one step, but a quota or a pause prevents it."""
        with suppress(DiskFull):
            if job := self._space.try_claim(*self._calls(number)):
                with job:
                    job.out(*self._cancellation(job.tuple[2]))
                return [job.tuple[2]]
        numbers = super().cancel(number)
        self._unkept += numbers
        with suppress(Overloaded):
            self._keep_cancellations()
        return numbers

    def keep_cancellation(self, number: int) -> None:
        self._unkept.append(number)
        self._keep_cancellations()

    def _keep_cancellations(self) -> None:
        with self._keeping:
            while self._unkept and self._keep(self._cancellation(self._unkept[0])):
                self._unkept.popleft()

    def _cancellation(self, number: int) -> Tuple:
        return self._outcomes[0], number, tuples.CANCELLED, tuples.join(b"")

    def clear(self, timeout: float | None = None) -> None:
        """The records go first, so that no future is left without its outcome."""
        with self._keeping:
            self._unkept.clear()
        parts = (part for calls in self._recorded() for call in calls for part in call[3:])
        self._delete_values(*parts, timeout=timeout)
        self._space.cancel(*self._records, timeout=timeout)
        self._space.cancel(*self._calls(), timeout=timeout)
        self._space.drop_parked(*self._calls(), timeout=timeout)
        super().clear(timeout)
