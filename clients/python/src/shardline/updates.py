"""Atomic changes to one tuple, for `Space.update` and `Job.update`.

Each changes the oldest match of a pattern that has a value first and a value or a
type in every other field. With no match it waits, unless it has an `initial` tuple:
then it applies the change to that, and stores the result.
"""

from __future__ import annotations

from collections.abc import Sequence

from ._requests.fields import encode_pattern, encode_tuple
from ._requests.operations import Update as Update
from ._transport import wire
from .errors import Invalid

Fields = Sequence[object]


def add(pattern: Fields, field: int, delta: float, *, initial: Fields | None = None) -> Update:
    """Add delta to a field. The two must have the same type."""
    return _update(wire.ADD, pattern, field, (delta,), None, initial)


def keep_max(
    pattern: Fields, field: int, candidate: Fields, *, initial: Fields | None = None
) -> Update:
    """Replace the match with candidate if the candidate's field is higher."""
    return _update(wire.KEEP_MAX, pattern, field, candidate, None, initial)


def keep_min(
    pattern: Fields, field: int, candidate: Fields, *, initial: Fields | None = None
) -> Update:
    """Replace the match with candidate if the candidate's field is lower."""
    return _update(wire.KEEP_MIN, pattern, field, candidate, None, initial)


def swap(
    pattern: Fields, expected: Fields, new: Fields, *, initial: Fields | None = None
) -> Update:
    """Replace the match with new if it equals expected."""
    return _update(wire.SWAP, pattern, 0, new, expected, initial)


def set(pattern: Fields, new: Fields) -> Update:
    """Replace the match with new, or store new if there is none. new must match too."""
    return _update(wire.SET, pattern, 0, new, None, new)


def _update(
    kind: int,
    pattern: Fields,
    field: int,
    operand: Fields,
    expected: Fields | None,
    initial: Fields | None,
) -> Update:
    message: wire.Message = {"kind": kind, "pattern": encode_pattern(pattern)}
    if not isinstance(field, int) or not 0 <= field < len(pattern):
        raise Invalid(f"field must be a position from 0 to {len(pattern) - 1}, not {field!r}")
    if field:
        message["field"] = field
    message["operand"] = encode_tuple(operand)
    if expected is not None:
        message["expected"] = encode_tuple(expected)
    if initial is not None:
        message["initial"] = message["operand"] if initial is operand else encode_tuple(initial)
    return Update(message)
