"""What a loop asks about its campaign before it blames a job."""

from __future__ import annotations

import base64
from typing import Any

from .._requests import held, operations
from .._requests.fields import ANY, decode_pattern, encode_pattern
from .._requests.operations import Counts, Fields
from .._requests.ranges import Range
from .._transport import wire
from .._transport.call import Call, Steps
from ..errors import ShardlineError


def count(space: str, pattern: bytes) -> Call[Counts]:
    return operations.new_call(space, {"op": wire.COUNT, "pattern": pattern}, operations.counts)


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


def count_finished(space: str, pattern: bytes, timeout: float) -> Steps[int]:
    """Return how many jobs of the pattern's bags are known to be finished."""
    try:
        space_id, listing = yield from _list_bags(space, timeout)
    except ShardlineError:
        return 0
    return sum(bag.get("done", 0) for bag in _bags_of(space_id, [pattern], listing))


def count_waiters(space: str, pattern: bytes, timeout: float) -> Steps[int]:
    """Return how many requests are known to be blocked on this very pattern."""
    try:
        space_id, listing = yield from _list_bags(space, timeout)
    except ShardlineError:
        return 0
    return sum(
        row["waiters"]
        for row in listing["blocked"]
        if row["space"] == space_id and base64.b64decode(row["pattern"]) == pattern
    )


def oldest_run(space: str, pattern: bytes, timeout: float) -> Steps[float]:
    """Return for how many seconds a connected worker has held a match, at most."""
    listing, oldest = held.Listing(space, decode_pattern(pattern)), 0.0
    while not listing.done:
        page = listing.next_page()
        page.timeout = timeout
        jobs = yield page
        oldest = max([oldest, *(job.age for job in jobs if not job.gone)])
    return oldest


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


def _admits(wanted: Fields, bag: Fields) -> bool:
    return (
        len(wanted) == len(bag)
        and all(_kind(w) in (ANY, _kind(b)) for w, b in zip(wanted, bag, strict=True))
        and (_allows(wanted[0], bag[0]) or encode_pattern(wanted[:1]) == encode_pattern(bag[:1]))
    )
