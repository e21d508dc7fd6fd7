"""What a job writes when it is finished."""

from __future__ import annotations

from collections.abc import Iterable
from typing import Any

from . import _client, _operations, _wire
from ._fields import INT_BITS, encode_tuple
from ._operations import Batch, Fields
from ._wire import MAX_FIELDS, MAX_REQUEST_BYTES, MAX_REQUEST_TUPLES, SAFE_BYTES, Message, packer
from .errors import ClaimLost, Invalid, TooLarge
from .updates import Update


class Results:
    """Collects tuples and updates, and refuses any that one finish could not carry."""

    def __init__(self) -> None:
        self._ended = False
        # The process that may add results. A copy has none until it enters a `with` block.
        self._open_in: int | None = _client.pid
        self._tuples = bytearray()
        self._tuple_count = 0
        self._updates: list[Message] = []

    def out(self, *fields: object) -> None:
        """Add a tuple to write when the job is finished."""
        # Calls cost a short job more than its work does, so the usual tuple is handled here.
        value: Any
        for value in fields:
            kind = type(value)
            if not (
                kind is float
                or (kind is int and value.bit_length() < INT_BITS)
                or (kind is str and value.isascii())
            ):
                break
        else:
            encoded, tuples = packer.pack(fields), self._tuples
            fits = len(tuples) + len(encoded) <= SAFE_BYTES and 0 < len(fields) <= MAX_FIELDS
            if fits and self._open_in == _client.pid:
                tuples += encoded
                self._tuple_count += 1
                return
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
        if self._ended:
            raise ClaimLost("the job has already ended")
        if self._open_in != _client.pid:
            raise Invalid(
                "this is a copy of the job, and its results would not reach the original; "
                "return them to the process that claimed it, or use `with job:` in this one"
            )

    def _close(self) -> None:
        self._ended, self._open_in = True, None

    def _put_into(self, request: Message) -> None:
        if self._tuples:
            request["tuples"] = bytes(self._tuples)
        if self._updates:
            request["updates"] = list(self._updates)
