"""What a job writes when it is finished."""

from __future__ import annotations

import os
import threading
from collections.abc import Iterable
from typing import Any

from .._requests import operations
from .._requests import schedule as _schedule
from .._requests.fields import (
    INT_BITS,
    Tuple,
    as_fields,
    encode_checked,
    encode_plain,
    encode_tuple,
    refuse_frame,
)
from .._requests.operations import Batch, Fields
from .._transport import lifecycle, wire
from .._transport.wire import MAX_REQUEST_BYTES, MAX_REQUEST_TUPLES, Message
from ..errors import USE_PUT, ClaimLost, Invalid, TooLarge
from ..updates import Update

_TOO_MUCH = f"the results of one finish may have {Batch.LIMITS}; {USE_PUT}"
_PLAIN_FIELDS, _PLAIN_CHARACTERS = 15, 255
# The most that a plain tuple takes, with its header and those of its strings.
_PLAIN_BYTES = 1 + _PLAIN_FIELDS * (2 + _PLAIN_CHARACTERS)
# This many tuples are encoded before their size is known.
_FEW = 1024

# A job's threads may all add results. One lock serves every job, so jobs can be pickled and forked.
_lock = threading.RLock()


def _after_fork_in_child() -> None:
    global _lock
    _lock = threading.RLock()


os.register_at_fork(after_in_child=_after_fork_in_child)


class Results:
    """Collects tuples and updates, and refuses any that one finish could not carry."""

    # Whether a finish has been asked for, which a later result would miss.
    _is_sent = False
    # What the updates leave of a finish's bytes.
    _tuple_room = MAX_REQUEST_BYTES

    def __init__(self) -> None:
        self._ended = False
        # The process that may add results. A copy has none until it enters a `with` block.
        self._open_in: int | None = lifecycle.pid
        self._encoded = bytearray()
        self._encoded_count = 0
        # Checked tuples that follow the encoded ones, and how many are sure to fit.
        self._plain: list[Tuple] = []
        self._most_plain = MAX_REQUEST_BYTES // _PLAIN_BYTES
        self._updates: list[Message] = []

    def out(self, *fields: object, priority: int = 0, delay: float = 0) -> None:
        """Add a tuple to write when the job is finished, as `Space.out` would."""
        if priority != 0 or delay != 0:
            self._add(_schedule.enclose(_schedule.encode(priority, delay), encode_tuple(fields)), 1)
            return
        # Calls cost a short job more than its work does. So a plain tuple, which cannot change
        # or fail to encode, is checked here and encoded later with the others.
        value: Any
        for value in fields:
            kind = type(value)
            if not (
                (kind is int and value.bit_length() < INT_BITS)
                or kind is float
                or (kind is str and len(value) <= _PLAIN_CHARACTERS and value.isascii())
            ):
                break
        else:
            with _lock:
                plain = self._plain
                is_open = self._open_in == lifecycle.pid and not self._is_sent
                if is_open and len(plain) < self._most_plain and 0 < len(fields) <= _PLAIN_FIELDS:
                    plain.append(fields)
                    return
        self._add(encode_tuple(fields), 1)

    def out_many(self, tuples: Iterable[Fields], *, priority: int = 0, delay: float = 0) -> None:
        """Add several tuples to write when the job is finished. A refusal adds none."""
        schedule = _schedule.encode(priority, delay)
        if type(tuples) is list and len(tuples) <= _FEW and (encoded := encode_plain(tuples)):
            self._add(_schedule.enclose(schedule, encoded), len(tuples))
            return
        refuse_frame(tuples)
        batch = Results()
        add = batch.out
        for fields in tuples:
            add(*(fields if type(fields) is tuple else as_fields(fields)))
        self._add(_schedule.enclose(schedule, batch._tuples), batch._encoded_count)

    def group(
        self,
        jobs: Iterable[Fields],
        then: Fields,
        *,
        allow_parked: bool = False,
        priority: int = 0,
        delay: float = 0,
    ) -> None:
        """Add a group to write when the job is finished, as `Space.group` would."""
        batch = operations.encode_group(jobs, then, allow_parked, priority, delay)
        self._add(batch.encoded + _schedule.PLAIN, batch.count)

    def update(self, change: Update) -> None:
        """Add an `add`, `set`, `keep_max` or `keep_min` to apply when the job is finished."""
        message = operations.update_message(change)
        if message["kind"] == wire.SWAP or "initial" not in message:
            raise Invalid("a job's update must not fail or wait: give it initial=, and use no swap")
        with _lock:
            self._check_open()
            if len(self._updates) == wire.MAX_UPDATES:
                raise TooLarge(f"one finish may have {wire.MAX_UPDATES} updates")
            room = self._tuple_room - wire.update_size(message)
            if len(self._tuples) > room:
                raise TooLarge(_TOO_MUCH)
            self._updates.append(message)
            self._tuple_room = room
            self._limit_plain()

    @property
    def _tuples(self) -> bytearray:
        """All the tuples, encoded."""
        with _lock:
            if self._plain:
                plain, self._plain = self._plain, []
                self._append(encode_checked(plain), len(plain))
            return self._encoded

    def _add(self, encoded: bytes | bytearray, count: int) -> None:
        with _lock:
            self._check_open()
            size = len(self._tuples) + len(encoded)
            if size > self._tuple_room or self._encoded_count + count > MAX_REQUEST_TUPLES:
                raise TooLarge(_TOO_MUCH)
            self._append(encoded, count)

    def _append(self, encoded: bytes | bytearray, count: int) -> None:
        self._encoded += encoded
        self._encoded_count += count
        self._limit_plain()

    def _limit_plain(self) -> None:
        self._most_plain = min(
            (self._tuple_room - len(self._encoded)) // _PLAIN_BYTES,
            MAX_REQUEST_TUPLES - self._encoded_count,
        )

    def _take_over(self, *others: Results) -> None:
        """Add all their results. If those fit, the others take no more."""
        with _lock:
            for other in others:
                tuples = other._tuples
                self._add(tuples, other._encoded_count)
                for message in other._updates:
                    self.update(Update(message))
            for other in others:
                other._is_sent = True

    def _check_open(self) -> None:
        """Raise if a result that is added now would never be written."""
        if self._ended:
            raise ClaimLost("the job has already ended")
        if self._is_sent:
            raise Invalid("this job's finish has been sent, so it can take no more results")
        if self._open_in != lifecycle.pid:
            raise Invalid(
                "this is a copy of the job, and its results would not reach the original; "
                "return them to the process that claimed it, or use `with job:` in this one"
            )

    @staticmethod
    def _shared_lock() -> threading.RLock:
        return _lock

    def _check_may_save(self) -> None:
        """Only the run that finishes stores results, so a resumed one must make them all."""
        self._check_open()
        if self._tuples or self._updates:
            raise Invalid(
                "this job has already added results, which a run that resumed from here would "
                "lack; keep results in the state, and add them after the last save"
            )

    def _close(self) -> None:
        self._ended, self._open_in = True, None

    def _put_into(self, request: Message) -> None:
        with _lock:
            self._is_sent = True
            if self._tuples:
                request["tuples"] = bytes(self._tuples)
            if self._updates:
                request["updates"] = list(self._updates)
