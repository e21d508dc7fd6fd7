"""Python values to encoded tuples and patterns, and back."""

from __future__ import annotations

import math
import sys
from collections.abc import Mapping, MappingView, Sequence, Set
from functools import lru_cache
from typing import Any

import msgpack

from .._transport import wire
from ..errors import USE_PUT, Invalid, InvalidField, TooLarge
from .ranges import Range

Tuple = tuple[Any, ...]

ANY = object
"""The wildcard that matches a field of any type. `...` means the same."""

_WILDCARDS: dict[type, tuple[int]] = {
    ANY: (0,),
    int: (1,),
    float: (2,),
    str: (3,),
    bytes: (4,),
    bool: (5,),
}
_WILDCARD_TYPES = {code: kind for kind, (code,) in _WILDCARDS.items()}
_ALWAYS_FITS = frozenset({float, str, bytes, bool})
INT_BITS = 64
_MIN_INT, _MAX_INT = -(1 << 63), (1 << 63) - 1


def encode_tuple(fields: Sequence[object]) -> bytes:
    if type(fields) is not tuple:
        fields = as_fields(fields)
    value: Any
    for value in fields:
        kind = type(value)
        if not (value.bit_length() < INT_BITS if kind is int else kind in _ALWAYS_FITS):
            return _pack([as_value(position, field) for position, field in enumerate(fields)])
    return _pack(fields)


def encode_plain(tuples: Sequence[Any]) -> bytes | None:
    """Lay tuples end to end in one step. Return None if any needs `encode_tuple`'s closer look."""
    most = wire.MAX_FIELDS
    for fields in tuples:
        if type(fields) is not tuple or not 0 < len(fields) <= most:
            return None
        for value in fields:
            kind = type(value)
            if not (value.bit_length() < INT_BITS if kind is int else kind in _ALWAYS_FITS):
                return None
    try:
        encoded = encode_checked(tuples)
    except UnicodeEncodeError:
        return None
    return encoded if len(encoded) <= wire.MAX_TUPLE_BYTES else None


def encode_checked(tuples: Sequence[Tuple]) -> bytes:
    """Lay tuples that are known to be valid end to end."""
    packer = wire.packer
    encoded: bytes = packer.pack(tuples)
    return encoded[len(packer.pack_array_header(len(tuples))) :]


def encode_pattern(fields: Sequence[object]) -> bytes:
    if type(fields) is tuple and _NAMES_AND_TYPES.issuperset(map(type, fields)):
        return _encode_usual_pattern(fields)
    return _encode_pattern(fields)


def _encode_pattern(fields: Sequence[object]) -> bytes:
    return _pack([_pattern_field(*each) for each in enumerate(as_fields(fields))])


def _pattern_field(position: int, field: object) -> object:
    if field is ... or isinstance(field, type):
        return _wildcard(position, field)
    if isinstance(field, Range):
        return (*_WILDCARDS[field.kind], field.gt, field.ge, field.lt, field.le)
    return as_value(position, field)


def decode_pattern(pattern: bytes) -> list[object]:
    return [
        field if not isinstance(field, tuple) else _decode_wildcard(*field)
        for field in msgpack.unpackb(pattern, use_list=False)
    ]


def _decode_wildcard(code: int, *bounds: float | None) -> object:
    kind = _WILDCARD_TYPES[code]
    return Range(kind, *bounds) if bounds else kind


def where(
    kind: type,
    *,
    gt: float | None = None,
    ge: float | None = None,
    lt: float | None = None,
    le: float | None = None,
) -> Range:
    """In a pattern, match the ints or the floats within bounds. NaN is in no range.

    Give a lower bound (gt or ge), an upper bound (lt or le), or both.
    """
    if kind not in (int, float):
        raise InvalidField(f"a range is of int or float, not of {kind!r}")
    gt, ge, lt, le = map(_bound, (gt, ge, lt, le))
    lows, highs = ([b for b in side if b is not None] for side in ((gt, ge), (lt, le)))
    if not lows + highs or len(lows) > 1 or len(highs) > 1:
        raise Invalid("a range needs a lower bound (gt or ge), an upper bound (lt or le), or both")
    if lows and highs and lows > highs:
        raise Invalid(f"a range's lower bound, {lows[0]}, is above its upper bound, {highs[0]}")
    return Range(kind, gt, ge, lt, le)


def _bound(bound: object) -> float | None:
    if bound is None:
        return None
    try:
        number = as_value(0, bound)
    except InvalidField:
        number = None
    if isinstance(number, bool) or not isinstance(number, (int, float)) or math.isnan(number):
        raise InvalidField(f"a range's bound must be a 64-bit int or a float, not {bound!r}")
    return number


# Only these are cached, because equal numbers of different types must be encoded differently.
_NAMES_AND_TYPES = frozenset({str, type})
_encode_usual_pattern = lru_cache(maxsize=16)(_encode_pattern)


def decode_tuples(reply: wire.Message, count: int) -> list[Tuple]:
    array_header = b"\xdd" + count.to_bytes(4, "big")
    return list(msgpack.unpackb(array_header + reply.get("tuples", b""), use_list=False))


def decode_all(encoded: bytes) -> list[Any]:
    """Decode MessagePack values that are laid end to end."""
    unpacker = msgpack.Unpacker(use_list=False)
    unpacker.feed(encoded)
    return list(unpacker)


def lists_values(given: Any) -> bool:
    """Tell whether iterating gives values in order, as a row or a column must.

    A mapping or a data frame would give its labels.
    """
    if isinstance(given, (tuple, list, Sequence, MappingView)):
        return not isinstance(given, (str, bytes, bytearray))
    is_table = hasattr(given, "__array__") or hasattr(given, "columns")
    shape = getattr(given, "shape", None) if is_table else None
    is_flat = not isinstance(shape, tuple) or len(shape) == 1
    return is_flat and hasattr(given, "__iter__") and not isinstance(given, (Mapping, Set))


def refuse_frame(tuples: Any) -> None:
    """Unlike an array, a data frame iterates over its columns or their labels."""
    if hasattr(tuples, "columns") and len(getattr(tuples, "shape", ())) > 1:
        raise InvalidField(
            f"expected tuples, not a {type(tuples).__name__}; pass its rows, as from "
            "itertuples(index=False) in pandas or iter_rows() in Polars"
        )


def as_fields(fields: Any) -> Tuple:
    if not lists_values(fields):
        raise InvalidField(f"expected a sequence of fields, not {type(fields).__name__}")
    return tuple(fields)


def _pack(fields: Sequence[object]) -> bytes:
    if not 0 < len(fields) <= wire.MAX_FIELDS:
        if not fields:
            raise Invalid("a tuple needs at least one field")
        raise TooLarge(f"{len(fields)} fields are more than the limit of {wire.MAX_FIELDS}")
    try:
        encoded: bytes = wire.packer.pack(fields)
    except UnicodeEncodeError as error:
        position = fields.index(error.object)
        raise InvalidField(f"field {position}: this str is not valid UTF-8; use bytes") from None
    if len(encoded) > wire.MAX_TUPLE_BYTES:
        raise TooLarge(
            f"a tuple of {len(encoded)} bytes is over the limit of {wire.MAX_TUPLE_BYTES}; "
            + USE_PUT
        )
    return encoded


def _wildcard(position: int, kind: Any) -> tuple[int]:
    wildcard = _WILDCARDS.get(ANY if kind is ... else kind)
    if wildcard is None:
        raise InvalidField(
            f"field {position}: the type {kind.__name__} is not a wildcard; "
            "use int, float, str, bytes, bool or shardline.ANY"
        )
    return wildcard


def as_value(position: int, value: Any) -> object:
    """Return value in a form that MessagePack encodes as one of the five field types."""
    if isinstance(value, int):
        if not _MIN_INT <= value <= _MAX_INT:
            raise InvalidField(f"field {position}: this int does not fit in 64 signed bits")
        return value
    if isinstance(value, (str, float, bytes, bytearray)):
        return value
    if isinstance(value, memoryview):
        return value.tobytes()
    # A NumPy scalar can exist only if NumPy is loaded, so it need not be imported here.
    numpy = sys.modules.get("numpy")
    if numpy and isinstance(value, numpy.generic) and value.dtype.kind in "biuf":
        item = value.item()
        if not isinstance(item, numpy.generic):  # a longdouble would lose digits
            return as_value(position, item)
    if value is ... or isinstance(value, (type, Range)):
        raise InvalidField(f"field {position} is a wildcard, but a tuple holds values only")
    advice = "use int, float, str, bytes or bool"
    if position == 0 and isinstance(value, (tuple, list)):
        advice = "pass the fields as separate arguments"
    raise InvalidField(f"field {position}: {type(value).__name__} cannot be a field; {advice}")
