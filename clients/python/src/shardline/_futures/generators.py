"""Refuses a call that would repeat another's draws from a generator that their function holds."""

from __future__ import annotations

import pickle
from collections.abc import Callable
from types import ModuleType

from . import refusals

_SHARED = (
    "the function holds a random generator that an earlier call got in the same state, so both "
    "would draw the same numbers; give each call a generator or a seed of its own as an argument"
)
_RESETS = "seed", "manual_seed", "setstate", "set_state", "advance"
_REMEMBERED = 1024

# In a program: the last generators that were sent, which keeps their IDs taken, and their states.
_sent: dict[int, tuple[object, bytes]] = {}
# In a child: the present call's shared generators, and their first states.
_watched: list[tuple[object, bytes]] = []


def note_sent(generator: object) -> bool:
    """Return whether an earlier call got it in this state."""
    state, (_, before) = pickle.dumps(generator), _sent.pop(id(generator), (None, b""))
    _sent[id(generator)] = generator, state
    if len(_sent) > _REMEMBERED:
        del _sent[next(iter(_sent))]
    return state == before


def may_reset(methods: set[str], names: set[str]) -> bool:
    """Return whether code with these calls and names may change a generator without a draw."""
    return not methods.isdisjoint(_RESETS) or {"bit_generator", "state"} <= names


def watch(_: ModuleType, value: list[object]) -> Callable[[], None]:
    """Stored calls name this function."""
    _watched[:] = [(each, pickle.dumps(each)) for each in value]
    return _watched.clear


def refuse_draws() -> None:
    if any(pickle.dumps(each) != first for each, first in _watched):
        refusals.refuse(_SHARED)
