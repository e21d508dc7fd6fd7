"""What a job writes when it is finished."""

from __future__ import annotations

from collections.abc import Iterable

from . import _operations, _wire
from ._fields import encode_tuple
from ._operations import Batch, Fields
from ._wire import MAX_REQUEST_BYTES, MAX_REQUEST_TUPLES, Message
from .errors import Invalid, TooLarge
from .updates import Update


class Results:
    """Collects tuples and updates, and refuses any that one finish could not carry."""

    def __init__(self) -> None:
        self._tuples = bytearray()
        self._tuple_count = 0
        self._updates: list[Message] = []

    def out(self, *fields: object) -> None:
        """Add a tuple to write when the job is finished."""
        self._add(encode_tuple(fields), 1)

    def out_many(self, tuples: Iterable[Fields]) -> None:
        """Add several tuples to write when the job is finished. A refusal adds none."""
        encoded = list(map(encode_tuple, tuples))
        self._add(b"".join(encoded), len(encoded))

    def update(self, change: Update) -> None:
        """Add an `add`, `keep_max` or `keep_min` to apply when the job is finished."""
        self._check_open()
        message = _operations.update_message(change)
        if message["kind"] == _wire.SWAP or "initial" not in message:
            raise Invalid("a job's update must not fail or wait: give it initial=, and use no swap")
        if len(self._updates) == _wire.MAX_UPDATES:
            raise TooLarge(f"one finish may have {_wire.MAX_UPDATES} updates")
        self._updates.append(message)

    def _add(self, encoded: bytes | bytearray, count: int) -> None:
        self._check_open()
        total = self._tuple_count + count
        if total > MAX_REQUEST_TUPLES or len(self._tuples) + len(encoded) > MAX_REQUEST_BYTES:
            raise TooLarge(f"the results of one finish may have {Batch.LIMITS}")
        self._tuples += encoded
        self._tuple_count = total

    def _add_all(self, other: Results) -> None:
        self._add(other._tuples, other._tuple_count)
        for message in other._updates:
            self.update(Update(message))

    def _check_open(self) -> None:
        """Raise if a result that is added now would never be written."""

    def _put_into(self, request: Message) -> None:
        if self._tuples:
            request["tuples"] = bytes(self._tuples)
        if self._updates:
            request["updates"] = list(self._updates)
