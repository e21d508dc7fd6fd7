"""What a loop asks about its campaign, before it ends as done or blames a job."""

from __future__ import annotations

import base64
import dataclasses
import itertools
from collections.abc import Callable
from functools import partial
from typing import Any

from .._requests import operations
from .._requests.fields import ANY, Tuple, decode_pattern, encode_pattern
from .._requests.operations import Counts, Fields
from .._requests.ranges import Range
from .._transport import wire
from .._transport.call import Call, Steps
from ..errors import ShardlineError

_NUMBERS = (int, float)
# The sure answers of a count to whether a pattern has had a job.
_PASTS = {1: False, 3: True}
# Each whole number in a pattern doubles the scans, so later ones are left open instead.
_MOST_SPELLED_OUT = 4
# With so few numbers, each mix of types is scanned, and only those bags' shards are needed.
_MOST_DIRECTED = 3


def count(space: str, pattern: bytes) -> Call[Counts]:
    return operations.new_call(space, {"op": wire.COUNT, "pattern": pattern}, operations.counts)


def find_twin(space: str, pattern: bytes) -> Steps[Tuple | None]:
    """Return a waiting or delayed tuple that differs from pattern only by int against float."""
    wanted = decode_pattern(pattern)
    if not any(_kind(field) in _NUMBERS for field in wanted):
        return None
    for loosened in itertools.product(*_spellings(wanted)):
        encoded = encode_pattern(loosened)
        # A count asks all its shards at once, and a scan one after another.
        if encoded == pattern or not any((yield count(space, encoded))):
            continue
        for area in (wire.DELAYED, wire.WAITING):  # a tuple passes through them in this order
            twin = yield from _find(space, loosened, area, partial(_is_twin, wanted))
            if twin is not None:
                return twin
    return None


def _find(
    space: str, pattern: Fields, area: int, fits: Callable[[Tuple], bool]
) -> Steps[Tuple | None]:
    cursor: bytes | None = b""
    while cursor is not None:
        call = operations.scan(space, pattern, area)
        if cursor:
            call.request["cursor"] = cursor
        page = yield call
        for found in operations.many(page):
            if fits(found):
                return found
        cursor = page.get("cursor") or None
    return None


def has_had_job(space: str, patterns: list[bytes]) -> Steps[list[bool | None]]:
    """Return whether each has had one, or None if the cluster cannot tell."""
    answers = []
    for pattern in patterns:
        answers.append((yield from _has_had_job(space, pattern)))
    return answers


def _has_had_job(space: str, pattern: bytes) -> Steps[bool | None]:
    reply = yield operations.new_call(space, {"op": wire.COUNT, "pattern": pattern}, dict)
    if any(operations.counts(reply)):
        return True
    return _PASTS.get(reply.get("past"))


def count_ended(space: str, pattern: bytes, timeout: float) -> Steps[int | None]:
    """Return how many jobs of the pattern's bags are finished or parked, if that is known."""
    try:
        space_id, listing = yield from _list_bags(space, timeout)
    except ShardlineError:
        return None
    if listing.get("cut") or listing.get("missing"):
        return None
    bags = _bags_of(space_id, [pattern], listing)
    return sum(bag.get("done", 0) + bag.get("parked", 0) for bag in bags)


def has_waiters(space: str, pattern: bytes, timeout: float) -> Steps[bool]:
    """Return whether some request is known to be blocked on this very pattern."""
    try:
        space_id, listing = yield from _list_bags(space, timeout)
    except ShardlineError:
        return False
    return any(
        row["space"] == space_id and base64.b64decode(row["pattern"]) == pattern
        for row in listing["blocked"]
    )


def count_removed(space: str, pattern: bytes, timeout: float) -> Steps[tuple[int, int]]:
    """Return the space's ID, and how many jobs have left the pattern's bags unfinished."""
    space_id, listing = yield from _list_bags(space, timeout)
    bags = _bags_of(space_id, [pattern], listing)
    return space_id, sum(bag.get("removed", 0) + bag.get("dropped", 0) for bag in bags)


def _bags_of(space_id: int, patterns: list[bytes], listing: dict[str, Any]) -> list[dict[str, Any]]:
    return [
        bag
        for wanted in map(decode_pattern, patterns)
        for bag in listing["bags"]
        if bag["space"] == space_id
        and _admits(wanted, decode_pattern(base64.b64decode(bag["pattern"])))
    ]


def _list_bags(space: str, timeout: float | None = None) -> Steps[tuple[int, dict[str, Any]]]:
    lookup, bags = operations.lookup(space), operations.admin("bags")
    lookup.timeout = bags.timeout = timeout
    return (yield lookup), (yield bags)


def describe(pattern: bytes) -> str:
    shown = (f.__name__ if isinstance(f, type) else repr(f) for f in decode_pattern(pattern))
    return f"({', '.join(shown)})"


def _kind(field: object) -> type:
    if isinstance(field, Range):
        return field.kind
    return field if isinstance(field, type) else type(field)


def _allows(field: object, value: object) -> bool:
    """Return whether a pattern's field would match a value, if it were of the right type."""
    return value in field if isinstance(field, Range) else isinstance(field, type) or field == value


def _spellings(wanted: Fields) -> list[Fields]:
    """For each field, the pattern fields that between them match it as an int and as a float."""
    spellings: list[Fields] = []
    is_directed = sum(_kind(field) in _NUMBERS for field in wanted) <= _MOST_DIRECTED
    for field in wanted:
        if _kind(field) not in _NUMBERS:
            spellings.append([field])
        elif isinstance(field, type) and is_directed:
            spellings.append(_NUMBERS)
        elif isinstance(field, type) or sum(len(s) > 1 for s in spellings) == _MOST_SPELLED_OUT:
            spellings.append([ANY])
        elif isinstance(field, Range):
            spellings.append([dataclasses.replace(field, kind=kind) for kind in _NUMBERS])
        elif isinstance(field, _NUMBERS) and abs(field) < 1 << 63 and field == int(field):
            spellings.append([int(field), float(field)])
        else:
            spellings.append([field])
    return spellings


def _is_twin(wanted: Fields, found: Tuple) -> bool:
    numeric = [(f, value) for f, value in zip(wanted, found, strict=True) if _kind(f) in _NUMBERS]
    return any(_kind(field) is not type(value) for field, value in numeric) and all(
        type(value) in _NUMBERS and _allows(field, value) for field, value in numeric
    )


def _admits(wanted: Fields, bag: Fields) -> bool:
    return (
        len(wanted) == len(bag)
        and all(_kind(w) in (ANY, _kind(b)) for w, b in zip(wanted, bag, strict=True))
        and (_allows(wanted[0], bag[0]) or encode_pattern(wanted[:1]) == encode_pattern(bag[:1]))
    )
