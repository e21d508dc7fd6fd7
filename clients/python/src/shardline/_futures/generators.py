"""Refuses a call that repeats another's draws from a generator that their function holds.

Calls that get a generator in one state share a mark. A result names the marks of the generators
that its call drew from, and the program accepts each mark from one call.
"""

from __future__ import annotations

import dis
import os
import pickle
import sys
from collections.abc import Callable
from functools import lru_cache
from itertools import count
from types import CodeType, FrameType, ModuleType
from typing import Any, NamedTuple

from .._work.by_value.bytecode import loads_method
from . import refusals

_SHARED = (
    "the function holds a random generator that another call got in the same state, so both "
    "drew the same numbers; give each call a generator or a seed of its own as an argument"
)
_RESETS = "seed", "manual_seed", "setstate", "set_state"
_REMEMBERED, _REMEMBERED_MARKS = 1024, 1 << 16
# A call that has not drawn after so many steps is left untraced, and taken to reset its generators.
_MOST_STEPS = 20_000


class Sent(NamedTuple):
    generator: object
    mark: bytes
    is_repeat: bool


# In a program: the last generators that were sent, which keeps their IDs taken, and their states.
_sent: dict[int, tuple[Sent, bytes]] = {}
# In a program: the result that has used each mark.
_used: dict[bytes, bytes] = {}
# In a child: the present call's generators, and their first states.
_watched: list[tuple[Sent, bytes]] = []


def note_sent(generator: object) -> Sent:
    state, (last, before) = pickle.dumps(generator), _sent.pop(id(generator), (None, b""))
    sent = Sent(
        generator, last.mark if last and state == before else os.urandom(8), state == before
    )
    _sent[id(generator)] = sent, state
    if len(_sent) > _REMEMBERED:
        del _sent[next(iter(_sent))]
    return sent


def may_reset(methods: set[str], names: set[str]) -> bool:
    """Return whether code with these calls and names may change a generator without a draw."""
    is_moved = "bit_generator" in names and not names.isdisjoint(("state", "advance"))
    return is_moved or not methods.isdisjoint(_RESETS)


def watch(_: ModuleType, value: tuple[list[Sent], set[str]]) -> Callable[[], None]:
    """Take the generators, and the names of the functions that may reset one.

    Stored calls name this function.
    """
    _watched[:], resetters = [(each, pickle.dumps(each.generator)) for each in value[0]], value[1]

    steps = count()

    def trace(frame: FrameType, event: str, _: object) -> Any:
        code = frame.f_code
        if next(steps) > _MOST_STEPS or (event == "opcode" and frame.f_lasti in _resets_in(code)):
            sys.settrace(None)
            _watched[:] = [each for each in _watched if pickle.dumps(each[0].generator) != each[1]]
        frame.f_trace_opcodes = code.co_name in resetters
        return trace if frame.f_trace_opcodes else None

    def stop() -> None:
        _watched.clear()
        if resetters:
            sys.settrace(before)

    before = sys.gettrace()
    if resetters:
        sys._getframe().f_trace_opcodes = True  # Python 3.12 reports none without this.
        sys.settrace(trace)
    return stop


@lru_cache
def _resets_in(code: CodeType) -> set[int]:
    """Return the offsets at which the code reaches for a way to reset a generator."""
    moves = {"bit_generator"} & set(code.co_names)
    named = [each for each in dis.get_instructions(code) if each.opcode in dis.hasname]
    return {
        each.offset
        for each in named
        if may_reset({each.argval} if loads_method(each) else set(), {each.argval, *moves})
    }


def _drawn() -> list[Sent]:
    return [each for each, first in _watched if pickle.dumps(each.generator) != first]


def refuse_draws() -> None:
    """Serve a call whose result no program reads."""
    if any(each.is_repeat for each in _drawn()):
        raise refusals.error(_SHARED)


def drawn_marks() -> list[bytes]:
    return [each.mark for each in _drawn()]


def unless_repeated(marks: list[bytes], result_id: bytes, pickled: bytes) -> Any:
    """Stored outcomes name this function."""
    users = {_used.setdefault(mark, result_id) for mark in marks}
    if len(_used) > 2 * _REMEMBERED_MARKS:
        for mark in list(_used)[:_REMEMBERED_MARKS]:
            _used.pop(mark, None)
    if users != {result_id}:
        raise refusals.error(_SHARED)
    return pickle.loads(pickled)
