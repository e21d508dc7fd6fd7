"""Refuses a call that repeats another's draws from a generator that their function holds.

Calls that get a generator in one state share a mark. A result names the marks of the generators
that its call drew from, and the program accepts each mark from one call.
"""

from __future__ import annotations

import io
import os
import pickle
import random
import sys
from collections.abc import Callable
from itertools import chain
from types import FunctionType, ModuleType
from typing import Any, NamedTuple

from . import refusals, resets

_SHARED = (
    "the function holds a random generator that another call got in the same state, so both "
    "drew the same numbers; give each call a generator or a seed of its own as an argument"
)
_REMEMBERED, _REMEMBERED_MARKS = 1024, 1 << 16


class Sent(NamedTuple):
    generator: object
    mark: bytes
    is_repeat: bool


# In a program: the last generators that were sent, which keeps their IDs taken, and their states.
_sent: dict[int, tuple[Sent, bytes]] = {}
# In a program: the result that has used each mark.
_used: dict[bytes, bytes] = {}
# In a child: the present call's generators and their first states, by the IDs of their cores.
_watched: dict[int, list[tuple[Sent, bytes]]] = {}
# Those of them that the call has not reset.
_unreset: dict[int, list[tuple[Sent, bytes]]] = {}


class _StatePickler(pickle.Pickler):
    def reducer_override(self, value: object) -> Any:
        """Write only the names of classes and functions, which pickle may not find."""
        if isinstance(value, (type, FunctionType)) and value is not str:
            return str, (value.__qualname__,)
        return NotImplemented


def _state_of(generator: Any) -> bytes:
    if isinstance(generator, random.Random):  # A subclass may show its state in either way.
        _StatePickler(file := io.BytesIO()).dump((generator.getstate(), generator))
        return file.getvalue()
    if issubclass(type(generator), getattr(sys.modules.get("torch"), "Generator", ())):
        return bytes(generator.get_state().tolist())  # A tensor's pickle has its address.
    return pickle.dumps(generator)


def note_sent(generator: object) -> Sent:
    state, (last, before) = _state_of(generator), _sent.pop(id(generator), (None, b""))
    sent = Sent(
        generator, last.mark if last and state == before else os.urandom(8), state == before
    )
    _sent[id(generator)] = sent, state
    if len(_sent) > _REMEMBERED:
        del _sent[next(iter(_sent))]
    return sent


def watch(_: ModuleType, value: list[Sent]) -> Callable[[], None]:
    """Stored calls name this function."""
    for each in value:
        resets.report(each.generator, _note_reset)
        key = id(resets.core_of(each.generator))
        _watched.setdefault(key, []).append((each, _state_of(each.generator)))
    _unreset.update(_watched)
    return _forget


def bound_reset(generator: object, name: str) -> object:
    """Return a method that reports, even before `watch` runs. Stored calls name this function."""
    resets.report(generator, _note_reset)
    return getattr(generator, name)


def _forget() -> None:
    _unreset.clear()
    _watched.clear()


def _note_reset(core: object) -> None:
    """A call that resets a generator before its first draw has chosen its own numbers."""
    if (watched := _unreset.pop(id(core), None)) and not _drawn(watched):
        _watched.pop(id(core), None)


def _drawn(*watched: list[tuple[Sent, bytes]]) -> list[Sent]:
    return [each for each, first in chain(*watched) if _state_of(each.generator) != first]


def refuse_draws() -> None:
    """Serve a call whose result no program reads."""
    if any(each.is_repeat for each in _drawn(*_watched.values())):
        raise refusals.error(_SHARED)


def drawn_marks() -> list[bytes]:
    return [each.mark for each in _drawn(*_watched.values())]


def unless_repeated(marks: list[bytes], result_id: bytes, pickled: bytes) -> Any:
    """Stored outcomes name this function."""
    users = {_used.setdefault(mark, result_id) for mark in marks}
    if len(_used) > 2 * _REMEMBERED_MARKS:
        for mark in list(_used)[:_REMEMBERED_MARKS]:
            _used.pop(mark, None)
    if users != {result_id}:
        raise refusals.error(_SHARED)
    return pickle.loads(pickled)
