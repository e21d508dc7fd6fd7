"""Priorities and delays. A schedule is a map that stands before the tuples that it applies to."""

from __future__ import annotations

import operator

from .._transport import wire
from .._transport.call import millis, seconds
from ..errors import Invalid
from .fields import decode_all

# The schedule of plain tuples, which ends another's effect.
PLAIN = b"\x80"
_DAY_SECONDS = 86400


def check_priority(priority: int) -> int:
    if not hasattr(priority, "__index__") or not 0 <= priority <= wire.MAX_PRIORITY:
        raise Invalid(f"priority is a whole number from 0 to {wire.MAX_PRIORITY}, not {priority!r}")
    return operator.index(priority)


def delay_millis(delay: float) -> int:
    if seconds("delay", delay) > wire.MAX_DELAY_DAYS * _DAY_SECONDS:
        raise Invalid(f"delay may be at most {wire.MAX_DELAY_DAYS} days, not {delay!r} seconds")
    return millis(delay)


def encode(priority: int, delay: float) -> bytes:
    """Return a checked schedule, which is empty for plain tuples."""
    if priority == 0 and delay == 0:
        return b""
    return _pack(priority=check_priority(priority), delay_ms=delay_millis(delay))


def group(last: bytes, members: bytes, priority: int, delay: float, allow_parked: bool) -> bytes:
    """Return the batch of a group, whose last job comes first."""
    priority = check_priority(priority)
    of_members = _pack(
        priority=priority,
        delay_ms=delay_millis(delay),
        member=True,
        allow_parked=bool(allow_parked),
    )
    return _pack(priority=priority, delay_ms=wire.UNTIL_GROUP_ENDS) + last + of_members + members


def _pack(**keys: int) -> bytes:
    # Zeros are left out, because a named request must have the same bytes from every client.
    encoded: bytes = wire.packer.pack({key: value for key, value in keys.items() if value})
    return encoded


def enclose(schedule: bytes, tuples: bytes | bytearray) -> bytes | bytearray:
    """Return the tuples with a schedule that applies to them alone."""
    return schedule + tuples + PLAIN if schedule and tuples else tuples


def tuples_of(batch: bytes) -> list[tuple[object, ...]]:
    """Decode a request's tuples, without their schedules."""
    return [item for item in decode_all(batch) if not isinstance(item, dict)]
