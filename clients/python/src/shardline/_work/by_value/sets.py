"""Copies of sets that keep the program's order, which a model's columns may depend on.

A plain copy would have another order, since that follows from a set's history and from hashes that
differ in each interpreter.
"""

from __future__ import annotations

from collections.abc import Iterator
from typing import Any


class _Ordered:
    _kind: Any
    _order: dict[object, object]

    def __iter__(self: Any) -> Iterator[object]:
        kept = 0
        for each in self._order:
            if each in self:
                kept += 1
                yield each
        if kept < len(self):  # A job has added some.
            yield from (each for each in self._kind.__iter__(self) if each not in self._order)

    def __repr__(self: Any) -> str:
        listed = f"{{{', '.join(map(repr, self))}}}"
        return "set()" if not self else listed if self._kind is set else f"frozenset({listed})"

    def __reduce__(self) -> tuple[Any, ...]:
        return reduce(self)


class _Set(_Ordered, set[object]):
    _kind = set


class _FrozenSet(_Ordered, frozenset[object]):
    _kind = frozenset

    def __iter__(self) -> Iterator[object]:
        """Look nothing up, since members may have been added before their class had its hash."""
        return iter(self._order) if self._order else frozenset.__iter__(self)


_Ordered._order = {}


def reduce(value: Any) -> tuple[Any, ...]:
    """A set is filled after it is made, since its members may refer to it."""
    members = list(value)
    if isinstance(value, set):
        return _Set, (), members, None, None, _fill
    return _FrozenSet, (members,), members, None, None, _fill


def rehash_order(target: object) -> None:
    if isinstance(target, _Set):
        target._order = dict.fromkeys(list(target._order))  # A dict would pass on its old hashes.


def _fill(target: Any, members: list[object]) -> None:
    target._order = dict.fromkeys(members)
    if isinstance(target, set):
        target.update(members)
