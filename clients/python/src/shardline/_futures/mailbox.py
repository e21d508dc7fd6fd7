"""How an executor's calls enter the space, and how their outcomes come back."""

from __future__ import annotations

import time
from collections.abc import Callable, Iterator
from typing import TYPE_CHECKING

import msgpack

from .._requests import operations
from .._requests.fields import Tuple
from .._transport import wire
from ..errors import DiskFull, Refused
from . import tuples

if TYPE_CHECKING:
    from ..blocking import Space

# How often a crash is offered to a space that is full.
_ROOM_SECONDS = 1.0


class Mailbox:
    """That of an executor without a name. Each outcome is removed as it is collected."""

    keeps_outcomes = False

    def __init__(self, space: Space, name: str) -> None:
        self._space, self._name = space, name
        self._outcomes = tuples.outcomes_of(name), int, int, bytes

    def _calls(self, number: object = int) -> Tuple:
        return tuples.CALL, self._name, number, bytes, bytes

    def send(self, calls: list[Tuple]) -> None:
        self._space.out_many(calls)

    def earlier_calls(self) -> Iterator[int]:
        """Yield the numbers of those that other processes have sent."""
        yield from ()

    def outcomes(self) -> Iterator[Tuple]:
        while True:
            yield from self._space.take_many(*self._outcomes, limit=wire.MAX_BATCH_TUPLES)

    def cancel(self, number: object = int) -> int | None:
        """Remove a call that no worker holds, and return its number."""
        call = self._space.try_take(*self._calls(number))
        return None if call is None else int(call[2])

    def report_crashes(self, deliver: Callable[[Tuple], None]) -> None:
        """Turn each parked call into an outcome, for ever."""
        while True:
            self._on_parked(wire.RD, int)
            is_kept = True
            for job in self._space.parked(*self._calls()):
                first, number = self._outcomes[0], job.tuple[2]
                outcome = first, number, tuples.CRASHED, tuples.join(job.error.encode())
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

    def clear(self) -> None:
        """Remove the outcomes that are stored, and their values."""
        for outcome in self._space.scan(*self._outcomes):
            self._delete_values(outcome[3])
        self._space.cancel(*self._outcomes)

    def _delete_values(self, *joined: bytes) -> None:
        for ref in {ref for parts in joined for ref in tuples.refs(parts)}:
            self._space.delete_value(ref)


class NamedMailbox(Mailbox):
    """It keeps outcomes, and a record of each batch of calls.

    A batch is recorded before it is sent, under a request ID of its own. So any process can send
    every recorded batch again, and each call is still in the space once.
    """

    keeps_outcomes = True

    def __init__(self, space: Space, name: str) -> None:
        super().__init__(space, name)
        self._records = f"shardline.sent/{name}", bytes

    def send(self, calls: list[Tuple]) -> None:
        record = self._records[0], msgpack.packb(calls)
        self._space.out(*record)
        try:
            self._send_once(calls)
        except Refused:
            self._space.try_take(*record)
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

    def outcomes(self) -> Iterator[Tuple]:
        return self._space.watch(*self._outcomes)

    def cancel(self, number: object = int) -> int | None:
        """Turn a call that no worker holds into its outcome, and return its number."""
        job = self._space.try_claim(*self._calls(number))
        if job is None:
            return None
        with job:
            job.out(self._outcomes[0], job.tuple[2], tuples.CANCELLED, tuples.join(b""))
        return int(job.tuple[2])

    def clear(self) -> None:
        """The records go first, so that no future is left without its outcome."""
        self._delete_values(
            *(part for calls in self._recorded() for call in calls for part in call[3:])
        )
        self._space.cancel(*self._records)
        self._space.drop_parked(*self._calls())
        super().clear()
