"""Lets the function's own calls see the effects of its earlier jobs.

A child has its own connection, and its finishes travel on the supervisor's. So a call that could
match one of them first waits until the supervisor says that it is stored.
"""

from __future__ import annotations

import math
import os
import threading
import time
from collections import deque
from typing import Any

import msgpack

from .._transport import wire
from .._transport.call import Call
from .._transport.wire import Message
from ..errors import Timeout
from . import reports
from .queue import Seat
from .reports import Reporter

_POLL_SECONDS = 0.0002


class OwnCalls:
    def __init__(self, space: str, pattern: bytes, seat: Seat, reporter: Reporter) -> None:
        self._space, self._seat, self._reporter = space, seat, reporter
        self._bag = _lead(pattern)
        self._pid = os.getpid()
        self._lock = threading.RLock()
        # The effects of the last reports, which may not be settled, and how many came before.
        self._recent: deque[tuple[bytes | bytearray, list[Message]]] = deque()
        self._forgotten = 0

    def report(
        self, kind: int, serial: int, seconds: float, tuples: bytes | bytearray, updates: list[Any]
    ) -> int:
        """Send a report that the supervisor will settle, and return its number, from 1."""
        with self._lock:
            self._reporter.send(kind, serial, seconds, tuples, updates)
            self._recent.append((tuples, updates))
            settled = self._seat.settled
            while self._forgotten < settled:
                self._recent.popleft()
                self._forgotten += 1
            return self._forgotten + len(self._recent)

    def before_call(self, call: Call[Any]) -> None:
        if call.space not in (None, self._space) or os.getpid() != self._pid:
            return
        is_update = call.request["op"] == wire.UPDATE
        looking = call.request["updates"] if is_update else [call.request]
        leads = [_lead(each["pattern"]) for each in looking if "pattern" in each]
        leads += map(_lead, call.request.get("reads", ()))
        if any(lead.startswith(self._bag) or self._bag.startswith(lead) for lead in leads):
            self._await(reports.AWAITS_BAG, call.timeout)
        elif any(map(self._could_match, leads)):
            self._await(reports.AWAITS_FINISHES, call.timeout)

    def before_program(self, space: str, timeout: float) -> None:
        """`load` and `table` run a program, whose requests could match anything."""
        if space == self._space and os.getpid() == self._pid:
            self._await(reports.AWAITS_BAG, timeout)

    def await_finishes(self, deadline: float) -> None:
        """Wait until the earlier jobs are stored, or until deadline."""
        while self._seat.settled < self._forgotten + len(self._recent):
            if time.monotonic() > deadline:
                return
            time.sleep(_POLL_SECONDS)

    def _could_match(self, lead: bytes) -> bool:
        """It may say yes wrongly, if those bytes occur inside a field."""
        with self._lock:
            unsettled = list(self._recent)[self._seat.settled - self._forgotten :]
        return any(
            lead in tuples or any(update["pattern"].startswith(lead) for update in updates)
            for tuples, updates in unsettled
        )

    def _await(self, kind: int, timeout: float | None) -> None:
        began = time.monotonic()
        number = self.report(kind, 0, 0, b"", [])
        while self._seat.settled < number:
            waited = time.monotonic() - began
            if waited > (math.inf if timeout is None else max(timeout, 1.0)):
                raise Timeout("timed out before earlier jobs were stored; nothing changed")
            time.sleep(min(0.05, _POLL_SECONDS + waited / 10))


def _lead(pattern: bytes) -> bytes:
    """Return the bytes that every match starts with: its length, and its first field if known."""
    fields = msgpack.unpackb(pattern)
    header: bytes = msgpack.Packer().pack_array_header(len(fields))
    # A wildcard is a list, and equal floats may have different bytes.
    first: bytes = b"" if isinstance(fields[0], (list, float)) else msgpack.packb(fields[0])
    return header + first
