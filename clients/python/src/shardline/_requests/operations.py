"""Each operation's request, and how to read its reply. Both APIs are built on these."""

from __future__ import annotations

import math
import operator
import time
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import replace
from typing import Any, NamedTuple, TypeVar

from .._log import warn
from .._transport import wire
from .._transport.call import Call, Steps, ignore, millis, seconds
from .._transport.wire import Message
from ..errors import Invalid, InvalidField, TooLarge, VersionMismatch
from . import schedule as _schedule
from .fields import ANY, Tuple, decode_tuples, encode_pattern, encode_tuple, refuse_frame
from .progress import Progress
from .ranges import Range

T = TypeVar("T")
Fields = Sequence[object]

# One step of a move is short for the other users of its shard.
_MOVED_AT_ONCE = 16384
# So many other float fields make 16 bags. More would cover most shards anyway.
_MOST_DIRECTED_FLOATS = 3
# A node takes both ints and floats in at most this many fields of one top.
_MOST_NUMBERS = 8
_OTHER_NUMBER: dict[type, type] = {int: float, float: int}


class _States(NamedTuple):
    waiting: int
    claimed: int
    parked: int


class Counts(_States):
    """How many matches there are in each state. As a tuple, it is these three."""

    delayed = 0
    """The part of `claimed` that is tuples which are not due yet."""


class Update(NamedTuple):
    """An encoded change. It can be used any number of times."""

    message: Message


class Updated(NamedTuple):
    """The tuple as it stands after an update, and whether the update changed it."""

    tuple: Tuple
    changed: bool


class ParkedJob(NamedTuple):
    """A job that failed too often, with the error of its last try."""

    tuple: Tuple
    failures: int
    error: str


class Loaded(NamedTuple):
    """What a load found. All its rows are now loaded, and `already_loaded` of them were before."""

    pattern: Tuple
    """It matches the rows, and is empty if there are none."""
    rows: int
    already_loaded: int


class Batch:
    """The encoded tuples of one request."""

    LIMITS = f"{wire.MAX_REQUEST_TUPLES} tuples and {wire.MAX_REQUEST_BYTES} bytes"

    def __init__(self, schedule: bytes = b"") -> None:
        self.encoded = bytearray(schedule)
        self.count = 0

    def has_room(self, size: int, count: int = 1) -> bool:
        return (
            len(self.encoded) + size <= wire.MAX_REQUEST_BYTES
            and self.count + count <= wire.MAX_REQUEST_TUPLES
        )

    def add(self, encoded: bytes, count: int = 1) -> None:
        self.encoded += encoded
        self.count += count


def lookup(space: str) -> Call[int]:
    return Call(
        {"op": wire.SPACE, "name": check_name("space", space)}, operator.itemgetter("space")
    )


def greeting(space: str) -> Call[None]:
    """A request that ends as soon as the engine is connected and knows the space's ID."""
    call = Call({"op": wire.PING}, ignore)
    call.space = space
    return call


def out(
    space: str, fields: Fields, name: str | None, priority: int = 0, delay: float = 0
) -> Call[None]:
    tuples = _schedule.encode(priority, delay) + encode_tuple(fields)
    return new_call(space, {"op": wire.OUT, "tuples": tuples}, ignore, name)


def out_many(
    space: str, tuples: Iterable[Fields], name: str | None, priority: int = 0, delay: float = 0
) -> Iterator[Call[int]]:
    """Check every tuple before any is sent, and split them into requests that fit.

    Each call's result is the number of tuples that it stored. Run each before asking for the next.
    """
    schedule = _schedule.encode(priority, delay)
    batches = [Batch(schedule)]
    for encoded in _encode_each(tuples):
        if not batches[-1].has_room(len(encoded)):
            batches.append(Batch(schedule))
        batches[-1].add(encoded)
    if name is not None and len(batches) > 1:
        raise TooLarge(f"one request ID may cover {Batch.LIMITS}")
    requests = _Batches(space)
    return (_out_batch(requests, batch, name) for batch in batches if batch.count)


def _encode_each(tuples: Iterable[Fields]) -> Iterator[bytes]:
    refuse_frame(tuples)
    for index, fields in enumerate(tuples):
        try:
            yield encode_tuple(fields)
        except (Invalid, TooLarge) as error:
            raise type(error)(f"tuple {index}: {error}") from None


def encode_group(
    jobs: Iterable[Fields], then: Fields, allow_parked: bool, priority: int, delay: float
) -> Batch:
    last, members = encode_tuple(then), Batch()
    for encoded in _encode_each(jobs):
        if not members.has_room(len(last) + len(encoded), 2):
            raise TooLarge(f"a group may have {Batch.LIMITS}")
        members.add(encoded)
    whole = Batch(_schedule.group(last, bytes(members.encoded), priority, delay, allow_parked))
    whole.count = members.count + 1
    return whole


def group(space: str, batch: Batch, name: str | None) -> Call[None]:
    return new_call(space, {"op": wire.OUT, "tuples": batch.encoded}, ignore, name)


def _out_batch(requests: _Batches, batch: Batch, name: str | None) -> Call[int]:
    return requests.call({"op": wire.OUT, "tuples": batch.encoded}, lambda _: batch.count, name)


def match(space: str, op: int, pattern: Fields, name: str | None = None) -> Call[Tuple]:
    return new_call(space, {"op": op, "pattern": encode_pattern(pattern)}, _one, name)


def probe(space: str, op: int, pattern: Fields, name: str | None = None) -> Call[Tuple | None]:
    return new_call(space, {"op": op, "pattern": encode_pattern(pattern)}, _one_or_none, name)


def take_many(
    space: str, op: int, pattern: Fields, limit: int, name: str | None
) -> Call[list[Tuple]]:
    most = positive("limit", limit, wire.MAX_BATCH_TUPLES)
    return new_call(space, {"op": op, "pattern": encode_pattern(pattern), "max": most}, many, name)


def acknowledge(space: str, pattern: Fields, limit: int, name: str) -> Call[None]:
    most = positive("limit", limit, wire.MAX_BATCH_TUPLES)
    request = {"op": wire.ACKNOWLEDGE, "pattern": encode_pattern(pattern), "max": most}
    return new_call(space, request, ignore, name)


def update(space: str, change: Update, name: str | None) -> Call[Updated]:
    def parse(reply: Message) -> Updated:
        return Updated(_one(reply), reply.get("changed", False))

    return new_call(space, {"op": wire.UPDATE, "updates": [update_message(change)]}, parse, name)


def count(space: str, pattern: Fields) -> Call[Counts]:
    return new_call(space, {"op": wire.COUNT, "pattern": encode_pattern(pattern)}, counts)


def counts(reply: Message) -> Counts:
    found = Counts(reply.get("count", 0), reply.get("claimed", 0), reply.get("parked", 0))
    found.delayed = reply.get("delayed", 0)
    return found


def top(
    space: str, pattern: Fields, field: int | None, limit: int, lowest: bool
) -> Call[list[Tuple]]:
    request: Message = {"op": wire.TOP, "pattern": encode_pattern(pattern)}
    position = len(pattern) - 1 if field is None else field
    if not hasattr(position, "__index__") or not 0 <= position < len(pattern):
        raise Invalid(f"the pattern has no field {field!r}; fields count from 0")
    request["max"] = positive("limit", limit, wire.MAX_BATCH_TUPLES)
    request["field"], request["lowest"] = operator.index(position), bool(lowest)
    return new_call(space, request, _ranked)


def _ranked(reply: Message) -> list[Tuple]:
    if note := reply.get("message"):
        warn(note)
    return many(reply)


def rank(
    space: str,
    pattern: Fields,
    field: int | None,
    limit: int,
    lowest: bool,
    strict_types: bool,
    timeout: float | None,
) -> Steps[list[Tuple]]:
    """Rank the matches, but refuse if one of the best is left out for having -11 for -11.0."""
    pattern = tuple(ANY if each is ... else each for each in pattern)
    position = top(space, pattern, field, limit, lowest).request["field"]
    deadline = math.inf if timeout is None else time.monotonic() + seconds("timeout", timeout)

    # For each search that was too large, this has the last tuple that fits, and the refusal.
    cuts: list[tuple[Tuple, TooLarge]] = []

    def ask(fields: Fields, most: int = limit) -> Call[list[Tuple]]:
        call = top(space, fields, position, most, lowest)
        call.timeout = None if timeout is None else max(0.0, deadline - time.monotonic())
        return call

    def most_that_fit(fields: Fields) -> Steps[list[Tuple]]:
        """Return as many of the best as fit, since another search may outrank the rest."""
        try:
            return list((yield ask(fields)))
        except TooLarge as error:
            refusal = error
        found: list[Tuple] = []
        fitting, excessive = 0, limit
        while fitting + 1 < excessive:
            most = (fitting + excessive) // 2
            try:
                fitting, found = most, list((yield ask(fields, most)))
            except TooLarge:
                excessive = most
        if not found:
            raise refusal
        cuts.append((found[-1], refusal))
        return found

    def both_kinds(fields: Fields, index: int) -> Steps[list[Tuple]]:
        found: list[Tuple] = []
        for kind in _both_kinds(pattern[index]):
            found += yield from find([*fields[:index], kind, *fields[index + 1 :]])
        return found

    def find(fields: Fields) -> Steps[list[Tuple]]:
        """Ask each bag by itself. Of many, split an open field only once a foreign tuple is in."""
        for i in floats:
            if fields[i] is ANY and len(floats) <= _MOST_DIRECTED_FLOATS:
                return (yield from both_kinds(fields, i))
        found = yield from most_that_fit(fields)
        for i in floats:
            if fields[i] is ANY and not all(_fits_as_number(pattern[i], t[i]) for t in found):
                return (yield from both_kinds(fields, i))
        return found

    def at_once(either: list[int]) -> Steps[list[Tuple] | None]:
        """Have the node rank all the bags in one call, and return None if it cannot.

        Only that sees a sum once while it becomes a float.
        """
        left_open = [i for i in floats if i not in either]
        fields = [ANY if i in left_open else f for i, f in enumerate(pattern)]
        fields[position] = kinds[0]
        plain = ask(fields)
        request = {**plain.request, "numbers": sum(1 << i for i in either)}
        call = new_call(space, request, lambda r: _ranked(r) if r.get("joins_numbers") else None)
        call.timeout = plain.timeout
        try:
            found: list[Tuple] | None = yield call
        except TooLarge:
            return None
        for i in left_open:
            if not all(_fits_as_number(pattern[i], t[i]) for t in found or ()):
                return (yield from at_once([*either, i])) if len(either) < _MOST_NUMBERS else None
        return found

    kinds = _both_kinds(pattern[position])
    if not kinds or (strict_types and pattern[position] is not ANY):
        return list((yield ask(pattern)))
    floats = [i for i, f in enumerate(pattern) if getattr(f, "kind", f) is float and i != position]
    if strict_types:
        floats = []
    is_directed = len(floats) <= _MOST_DIRECTED_FLOATS
    best = yield from at_once([position, *floats] if is_directed else [position])
    if best is None:
        loose = [ANY if i in floats else f for i, f in enumerate(pattern)]
        best = yield from both_kinds(loose, position)
    best = sorted(best, key=lambda each: each[position], reverse=not lowest)[:limit]
    for last, refusal in cuts:
        if any(each is last for each in best[: limit - 1]):
            raise refusal
    wanted: dict[int, object] = dict.fromkeys(floats, float)
    if pattern[position] is not ANY:
        wanted[position] = getattr(kinds[0], "kind", kinds[0])
    for found in best:
        if any(type(found[i]) is not kind for i, kind in wanted.items()):
            raise Invalid(
                f"{found!r:.200} is among the best, but differs from the pattern by int against "
                "float; shardline.ANY in that field ranks both"
            )
    return best


def _fits_as_number(wild: object, value: object) -> bool:
    return type(value) in _OTHER_NUMBER and (not isinstance(wild, Range) or value in wild)


def _both_kinds(ranked: object) -> Fields:
    """Return a pattern's field for each kind of number, its own first, or none if it is fixed."""
    if isinstance(ranked, Range):
        return ranked, replace(ranked, kind=_OTHER_NUMBER[ranked.kind])
    if ranked is int:
        return int, float
    return (float, int) if ranked is float or ranked is ANY else ()


class _Batches:
    """Makes the requests of one call. They stay in the space that answered the first."""

    def __init__(self, space: str) -> None:
        self._space = space
        self._first: Call[Any] | None = None

    def call(
        self, request: Message, parse: Callable[[Message], T], name: str | None = None
    ) -> Call[T]:
        if self._first is not None and self._first.reply is not None:
            return new_call(None, request | {"space": self._first.request["space"]}, parse, name)
        self._first = first = new_call(self._space, dict(request), parse, name)
        return first


def requeue(space: str, pattern: Fields, timeout: float | None, afresh: bool = False) -> Steps[int]:
    """Put back the jobs that are parked now, and pass over those that are parked again."""
    batches = _Batches(space)
    counting = batches.call(count(space, pattern).request, counts)
    counting.timeout = None if timeout is None else seconds("timeout", timeout)
    parked = (yield counting).parked
    request = {"op": wire.REQUEUE, "pattern": encode_pattern(pattern), "walk": True}
    request["max"] = wire.MAX_BATCH_TUPLES
    if afresh:
        request["afresh"] = True
    cursor = b""
    with Progress("jobs were put back") as moved:
        while cursor or moved.count < parked:
            call = batches.call(request | {"cursor": cursor}, dict)
            call.timeout = counting.timeout
            reply = yield call
            batch, cursor = reply.get("count", 0), reply.get("cursor", b"")
            moved.count += batch
            if reply.get("walked") or not (batch or cursor):
                break
    return moved.count


def move(
    space: str, pattern: Fields, priority: int | None, to_space: str | None, timeout: float | None
) -> Steps[int]:
    """Move the matches that are waiting now."""
    request: Message = {"op": wire.MOVE, "pattern": encode_pattern(pattern), "max": _MOVED_AT_ONCE}
    request["walk"] = True
    if priority is not None:
        request["to_priority"] = _schedule.check_priority(priority)
    batches = _Batches(space)
    with Progress("tuples were moved") as moved:
        if to_space is not None:
            finding = lookup(to_space)
            finding.timeout = None if timeout is None else seconds("timeout", timeout)
            request["to_space"] = yield finding
            from . import load_numbers

            def ask(where: str, message: Message) -> Call[Message]:
                call = new_call(where, message, dict)
                call.timeout = finding.timeout
                return call

            if to_space != space and load_numbers.may_match(request["pattern"]):
                last = yield from _repeat(
                    batches, request | {"stop_at_loads": True}, timeout, moved
                )
                if not last.get("from_load"):
                    return moved.count
                yield from load_numbers.bring(ask, space, to_space, request["pattern"])
        yield from _repeat(batches, request, timeout, moved)
    return moved.count


def cancel(space: str, pattern: Fields, timeout: float | None) -> Steps[int]:
    """Remove the delayed matches first, so that none escapes by falling due, and then the rest."""
    request = {"op": wire.INP, "pattern": encode_pattern(pattern), "max": wire.MAX_BATCH_TUPLES}
    request["discard"] = True
    batches = _Batches(space)
    with Progress("tuples were removed") as removed:
        with suppress(VersionMismatch):  # such a cluster has no delays
            delayed = request | {"area": wire.DELAYED, "or_waiting": True, "walk": True}
            last = yield from _repeat(batches, delayed, timeout, removed)
            if last.get("walked"):  # From cluster version 6 on, that covers the waiting ones too.
                return removed.count
        yield from _repeat(batches, request, timeout, removed)
    return removed.count


def drop_parked(space: str, pattern: Fields, timeout: float | None) -> Steps[int]:
    request = {"op": wire.INP, "pattern": encode_pattern(pattern), "max": wire.MAX_BATCH_TUPLES}
    with Progress("parked jobs were removed") as removed:
        yield from _repeat(_Batches(space), request | {"area": wire.PARKED}, timeout, removed)
    return removed.count


def _repeat(
    batches: _Batches, request: Message, timeout: float | None, done: Progress
) -> Steps[Message]:
    """Repeat a request from each cursor that it gets, and return its last reply."""
    while True:
        call = batches.call(request, lambda reply: reply)
        call.timeout = None if timeout is None else seconds("timeout", timeout)
        call.discards = True
        reply: Message = yield call
        done.count += reply.get("count", 0)
        if reply.get("cursor"):
            request = request | {"cursor": reply["cursor"]}
        elif reply.get("walked") or not reply.get("count"):
            return reply


def scan(space: str, pattern: Fields, area: int) -> Call[Message]:
    request: Message = {"op": wire.SCAN, "pattern": encode_pattern(pattern)}
    if area:
        request["area"] = area
    return new_call(space, request, dict)


def many(reply: Message) -> list[Tuple]:
    return decode_tuples(reply, reply.get("count", 0))


def with_history(reply: Message) -> list[ParkedJob]:
    jobs = [ParkedJob(fields, 0, "") for fields in many(reply)]
    for note in reply.get("notes", ()):
        index = note.get("index", 0)
        jobs[index] = ParkedJob(jobs[index].tuple, note["failures"], note.get("error", ""))
    return jobs


def admin(command: str, body: Mapping[str, object] | None = None) -> Call[Any]:
    import json

    request: Message = {"op": wire.ADMIN, "name": command}
    if body is not None:
        request["body"] = json.dumps(body).encode()
    return Call(request, lambda reply: json.loads(reply.get("body", "null")))


def create_space(name: str, keys: Mapping[str, int] | None) -> Call[Any]:
    return admin("space.create", {"name": name, "keys": dict(keys or {})})


def spaces() -> Call[dict[str, dict[str, int]]]:
    listing = admin("space.list")
    return Call(
        listing.request,
        lambda reply: {space["name"]: space.get("keys", {}) for space in listing.parse(reply)},
    )


def lease_terms(
    lease: float | None,
    max_age: float | None,
    tries: int | None,
    tag: str | None,
    detached: bool = False,
) -> Message:
    terms: Message = {}
    if lease is not None:
        terms["ms"] = _millis("lease", lease)
    if detached:
        terms["detached"] = True
    if max_age is not None:
        terms["max_age_ms"] = _millis("max_age", max_age)
    if tries is not None:
        terms["tries"] = positive("tries", tries, (1 << 32) - 1)
    if tag is not None:
        terms["tag"] = check_tag(tag)
    return terms


def check_tag(tag: object) -> str:
    """The cluster checks its letters."""
    if not isinstance(tag, str):
        raise Invalid(f"a tag must be text, not {tag!r}")
    return tag


def new_call(
    space: str | None, request: Message, parse: Callable[[Message], T], name: str | None = None
) -> Call[T]:
    if name is not None:
        request["name"] = check_name("id", name)
    call = Call(request, parse)
    call.space = space
    return call


def check_name(what: str, name: str) -> str:
    """Refuse here what the connection's thread could not encode."""
    try:
        size = len(name.encode())
    except (AttributeError, UnicodeEncodeError):
        size = 0
    if size == 0:
        raise Invalid(f"{what} must be a non-empty str, not {name!r}")
    if size > wire.MAX_NAME_BYTES:
        raise TooLarge(f"{what} has {size} bytes, over the limit of {wire.MAX_NAME_BYTES}")
    return name


def update_message(change: Update) -> Message:
    if not isinstance(change, Update):
        raise InvalidField("an update comes from shardline.set, add, keep_max, keep_min or swap")
    return change.message


def positive(what: str, value: int, most: int) -> int:
    if not hasattr(value, "__index__") or value < 1:
        raise Invalid(f"{what} must be a whole number, at least 1, not {value!r}")
    if value > most:
        raise TooLarge(f"{what} is {value}, over the limit of {most}")
    return operator.index(value)


def _millis(what: str, duration: float) -> int:
    if not 0 < seconds(what, duration) < 1e12:
        raise Invalid(f"{what} must be a finite number of seconds above 0, not {duration!r}")
    return millis(duration)


def _one(reply: Message) -> Tuple:
    return decode_tuples(reply, 1)[0]


def _one_or_none(reply: Message) -> Tuple | None:
    return _one(reply) if reply.get("count") else None
