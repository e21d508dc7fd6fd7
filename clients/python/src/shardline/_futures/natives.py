"""Tells whether native code has turned down the placeholder of a native object.

A call may have such an object within reach and never use it, so only an error refuses it. Most
errors name the placeholder's type. Any other TypeError counts if its code leads to the placeholder.
"""

from __future__ import annotations

import gc
from collections.abc import Iterator
from inspect import getattr_static
from itertools import islice
from types import CellType, FrameType, FunctionType, MemberDescriptorType, MethodType
from typing import Any

from .._work.by_value import unsent

_MOST_OBJECTS, _MOST_ITEMS = 500, 100
_PLAIN = frozenset({type(None), bool, int, float, str, bytes})


def refuse_if_cause_of(error: BaseException, frame: FrameType) -> None:
    unsent.refuse_if_cause_of(error)
    if not isinstance(error, TypeError) or all(unsent.natives.values()):
        return
    # An error that names this type would have named a placeholder's too.
    if any(type(each) is str and "NoneType" in each for each in error.args):
        return
    for value in islice(_reached_from(frame), _MOST_OBJECTS):
        if (message := unsent.message_of(value)) and not unsent.natives.get(message, True):
            unsent.refuse(message)


def _reached_from(frame: FrameType) -> Iterator[object]:
    """Yield the values that a frame's code names, nearest first. None of their code is run."""
    names, seen = frame.f_code.co_names, set()
    found = [*frame.f_locals.values(), *map(frame.f_globals.get, names)]
    for value in found:
        if type(value) not in _PLAIN and id(value) not in seen:
            seen.add(id(value))
            yield value
            if not unsent.message_of(value):
                found += _held_by(value, names)


def _held_by(value: Any, names: tuple[str, ...]) -> Iterator[object]:
    kind = type(value)
    if kind is FunctionType:
        yield from map(value.__globals__.get, value.__code__.co_names)
        yield from (value.__closure__, value.__defaults__)
    elif kind in (CellType, MethodType):
        yield from gc.get_referents(value)
    elif issubclass(kind, dict):
        yield from islice(dict.values(value), _MOST_ITEMS)
    elif issubclass(kind, (list, tuple)):
        base: Any = list if issubclass(kind, list) else tuple
        yield from islice(base.__iter__(value), _MOST_ITEMS)
    else:
        for name in names:
            held = getattr_static(value, name, None)
            if type(held) in (MemberDescriptorType, property):
                yield from gc.get_referents(value)
            yield held
