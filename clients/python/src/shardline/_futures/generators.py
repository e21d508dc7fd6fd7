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
RESETS = frozenset({"seed", "manual_seed", "setstate", "set_state", "state", "advance"})
"""Code that has one of these names may change a generator's state without a draw."""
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


def watch(_: ModuleType, value: list[object]) -> Callable[[], None]:
    """Stored calls name this function."""
    _watched[:] = [(each, pickle.dumps(each)) for each in value]
    return _watched.clear


def refuse_draws() -> None:
    if any(pickle.dumps(each) != first for each, first in _watched):
        refusals.refuse(_SHARED)
