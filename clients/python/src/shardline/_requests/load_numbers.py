"""The numbers that loads have given out, which a move brings along.

This mirrors internal/client/session/numbers.go, which explains the records.
"""

from __future__ import annotations

import json
from bisect import bisect_left
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from hashlib import sha256
from typing import Any, NamedTuple

from .._transport import wire
from .._transport.call import Steps
from .._transport.wire import Message
from ..errors import IDMismatch, Invalid
from .fields import ANY, decode_pattern, decode_tuples, encode_pattern, encode_tuple, where
from .ranges import Range

# It makes the call for a request to a space.
Ask = Callable[[str, Message], Any]

_LOADED, _MOVED_IN = "loaded", "\0"
_MOST_EXACT_RECORDS = 64


class _Numbers(NamedTuple):
    name: str
    start: int
    # Unless it is 0, a record of only some of the rows ends before this one.
    to: int
    rows: int
    offset: int
    digest: int

    @property
    def given(self) -> range:
        first = (self.offset + self.start) % 2**64
        return range(first, first + (self.to or self.rows) - self.start)

    @property
    def load(self) -> tuple[int, int, int]:
        return self.rows, self.offset, self.digest

    def record(self) -> bytes:
        plan = {"from": self.start, "rows": self.rows, "offset": self.offset, "digest": self.digest}
        text = json.dumps(plan | {"to": self.to, "shape": {"numbered": True}})
        return encode_tuple((_LOADED, _MOVED_IN + self.name, text))


class _Records(NamedTuple):
    numbers: set[_Numbers]
    # These count each name's records that took a turn, and those of them that were moved in.
    turns: Counter[str]
    moved_in: Counter[str]


def may_match(encoded: bytes) -> bool:
    """Return whether a pattern has the fields of numbered jobs."""
    pattern = decode_pattern(encoded)
    return len(pattern) >= 3 and _may_be(pattern[0], str) and _may_be(pattern[1], int)


def bring(ask: Ask, space: str, to_space: str, encoded: bytes) -> Steps[None]:
    """Refuse a move of such a pattern that would give two rows of the new space one number."""
    pattern = decode_pattern(encoded)
    names = (pattern[0], _MOVED_IN + pattern[0]) if isinstance(pattern[0], str) else (str,)
    if not (here := (yield from _read(ask, space, *names)).numbers):
        return
    while True:
        with suppress(IDMismatch):  # a load or another move has recorded its numbers meanwhile
            there, turns, moved_in = yield from _read(ask, to_space, *names)
            is_exact = moved_in.total() < _MOST_EXACT_RECORDS
            for numbers in (yield from _moving(ask, space, pattern, here, there, is_exact)):
                digest = sha256(numbers.name.encode()).hexdigest()[:16]
                request = {"op": wire.OUT, "area": wire.LOADING, "tuples": numbers.record()}
                yield ask(to_space, request | {"name": f"numbers/{digest}/{turns[numbers.name]}"})
                turns[numbers.name] += 1
            return


def _moving(
    ask: Ask,
    space: str,
    pattern: list[object],
    here: set[_Numbers],
    there: set[_Numbers],
    is_exact: bool,
) -> Steps[list[_Numbers]]:
    """Return the numbers that the move brings along, unless the new space has had some of them."""

    def has_numbered(name: str, given: range) -> Steps[bool]:
        if not (picked := _picked(given, pattern[1])):
            return False
        jobs = name, where(int, ge=picked[0], le=picked[-1]), *pattern[2:]
        counts = yield ask(space, {"op": wire.COUNT, "pattern": encode_pattern(jobs)})
        return bool(counts.get("count") or counts.get("claimed"))

    moving = []
    for numbers in here:
        given = numbers.given
        free = [_picked(given, pattern[1]) if is_exact else given]
        for other in there:
            shared = range(max(given.start, other.given.start), min(given.stop, other.given.stop))
            if other.name != numbers.name or not shared:
                continue
            free = _without(free, shared)
            if numbers.load != other.load and (yield from has_numbered(numbers.name, shared)):
                raise Invalid(
                    f"loads in both spaces gave the numbers {shared[0]} to {shared[-1]} to "
                    f"different {numbers.name!r:.64} rows, so nothing was moved; take these jobs, "
                    "and load them there with number=True"
                )
        for part in free:
            if (yield from has_numbered(numbers.name, part)):
                row_0 = given.start - numbers.start
                moving.append(numbers._replace(start=part.start - row_0, to=part.stop - row_0))
    return moving


def _without(spans: list[range], taken: range) -> list[range]:
    below = (range(span.start, min(span.stop, taken.start)) for span in spans)
    above = (range(max(span.start, taken.stop), span.stop) for span in spans)
    return [span for span in (*below, *above) if span]


def _may_be(field: object, kind: type) -> bool:
    return field is ANY or getattr(field, "kind", field) is kind or type(field) is kind


def _picked(given: range, field: object) -> range:
    """Return the numbers that a pattern's field matches."""
    if isinstance(field, Range):
        above = Range(int, field.gt, field.ge, None, None)
        given = given[bisect_left(given, True, key=above.__contains__) :]
        return given[: bisect_left(given, True, key=lambda number: number not in field)]
    if isinstance(field, int):
        return range(max(given.start, field), min(given.stop, field + 1))
    return given


def _read(ask: Ask, space: str, *names: object) -> Steps[_Records]:
    found, plans = _Records(set(), Counter(), Counter()), set()
    for asked in names:
        pattern = encode_pattern((_LOADED, asked, str))
        request: Message = {"op": wire.SCAN, "area": wire.LOADING, "pattern": pattern}
        page = yield ask(space, dict(request))
        while True:
            for _, stored, text in decode_tuples(page, page.get("count", 0)):
                name, plan = stored.removeprefix(_MOVED_IN), json.loads(text)
                if plan.get("from", 0) >= plan["rows"] or (name, plan.get("id")) in plans:
                    continue
                found.turns[name] += 1
                if name == stored:
                    plans.add((name, plan["id"]))  # it is stored again when it is done
                else:
                    found.moved_in[name] += 1
                if plan.get("shape", {}).get("numbered"):
                    keys = "from", "to", "rows", "offset", "digest"
                    found.numbers.add(_Numbers(name, *(plan.get(key, 0) for key in keys)))
            if not page.get("cursor"):
                break
            page = yield ask(space, request | {"cursor": page["cursor"]})
    return found
