"""Copies of sets that keep the program's order, although each process hashes differently."""

from __future__ import annotations

from collections.abc import Iterator
from typing import Any

from .. import refusals


def has_own_order(value: Any) -> bool:
    """Return whether a child may order this set otherwise."""
    members = members_of(value)
    is_numeric = {int, float}.issuperset(map(type, members))
    return len(members) > 1 and not (is_numeric and list(set(members)) == members)


def members_of(value: Any) -> list[object]:
    """A copy that has grown has no order to keep."""
    if isinstance(value, _Copy) and (known := value._in_order()) is not None:
        return known
    return list((set if isinstance(value, set) else frozenset).__iter__(value))


class _LikeItsBase(type):
    """Libraries look types up in tables."""

    def __eq__(cls, other: object) -> bool:
        return other is cls or other is cls.__bases__[-1]

    def __hash__(cls) -> int:
        return hash(cls.__bases__[-1])


class _Copy:
    _order: list[object] | None = None
    _holder = ""

    def _in_order(self: Any) -> list[object] | None:
        left = list(filter(self.__contains__, self._order or ()))
        return left if len(left) == len(self) else None

    def __iter__(self) -> Iterator[object]:
        known = members_of(self) if self._order is None else self._in_order()
        if known is None:
            refusals.refuse(
                f"a set in {self._holder} has got new members, so its order is not the program's, "
                "in setup= too; keep it as a dict or a list, or go through a .copy() of it"
            )
        return iter(known)

    def __reduce__(self) -> tuple[Any, ...]:
        return type(self).__bases__[-1], (members_of(self),)

    def __repr__(self) -> str:
        members = "{" + ", ".join(map(repr, self)) + "}"
        text = members if isinstance(self, set) else f"frozenset({members})"
        return text if members != "{}" else f"{type(self).__name__}()"


def _pop(copy: Any) -> object:
    for first in copy:
        copy.remove(first)
        return first
    return set.pop(copy)


_Set = _LikeItsBase("set", (_Copy, set), {"pop": _pop})
_Frozen = _LikeItsBase("frozenset", (_Copy, frozenset), {})
KINDS = frozenset({set, frozenset})


def reduce(value: Any, holder: str) -> tuple[Any, ...]:
    """A member may refer to its set, so a set is made before its members."""
    members = members_of(value)
    given = None if isinstance(value, set) else members
    return make, (given,), (members, holder), None, None, fill


def make(members: list[object] | None) -> object:
    return _Set() if members is None else _Frozen(members)


def fill(copy: Any, state: tuple[list[object], str]) -> None:
    copy._order, copy._holder = state
    if isinstance(copy, set):
        copy.update(state[0])
