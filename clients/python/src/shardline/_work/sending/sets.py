"""Copies of sets that keep the program's order, although each process hashes differently.

A real set's order follows from its members' hashes, and no child can be given the program's. So a
copy is a subclass that has the order and those hashes, from which Python's own set tells the order
of any further copy. What an operator or `set()` makes of it is a real set in the child's order.
"""

from __future__ import annotations

import copy
import sys
from array import array
from collections.abc import Callable, Iterator
from functools import lru_cache
from itertools import compress
from operator import methodcaller
from types import CodeType, FrameType
from typing import Any

from .. import refusals
from .bytecode import called_name, only_asks_type, renamed, uses_of


def has_own_order(value: Any) -> bool:
    """Return whether a child may order this set otherwise."""
    members = members_of(value)
    is_numeric = {int, float}.issuperset(map(type, members))
    return len(members) > 1 and not (is_numeric and list(set(members)) == members)


def members_of(value: Any) -> list[object]:
    """A copy that has grown has no order to keep."""
    if isinstance(value, _Copy) and (known := value._in_order()) is not None:
        return list(known)
    return list(_natively(value))


def _natively(value: Any) -> Iterator[object]:
    return (set if isinstance(value, set) else frozenset).__iter__(value)


class _LikeItsBase(type):
    """Libraries look types up in tables."""

    def __eq__(cls, other: object) -> bool:
        return other is cls or other is cls.__bases__[-1]

    def __hash__(cls) -> int:
        return hash(cls.__bases__[-1])


class _Copy:
    """Its state is in slots, since serialisers take whatever has a `__dict__` for an object."""

    __slots__ = ()

    def __new__(cls, *members: Any) -> Any:
        base: Any = cls.__bases__[-1]
        made = base.__new__(cls, *members)
        made._order, made._popped, made._may_have_grown = None, 0, False
        # A set without a holder may take any order once it has grown.
        made._holder, made._hashes, made._is_copied_alike = "", array("q"), False
        return made

    def _in_order(self: Any) -> list[object] | None:
        order: list[object] | None = self._order
        if order is None or (len(order) == len(self) and not self._may_have_grown):
            return order
        left = list(filter(self.__contains__, order))
        if len(left) == len(self):
            self._may_have_grown = False
            return left
        if not self._holder:
            self._order = None
        return None

    def _for(self: Any, caller: FrameType) -> Iterator[object]:
        known: list[object] | None = self._in_order()
        if known is not None:
            return iter(known)
        if self._holder and not _ignores_order(caller):
            refusals.refuse(
                f"a set in {self._holder} has got new members, so its order is not the program's, "
                "in setup= too; keep it as a dict or a list, or go through sorted() of it"
            )
        return _natively(self)

    def __iter__(self) -> Iterator[object]:
        return self._for(sys._getframe(1))

    def __reduce__(self) -> tuple[Any, ...]:
        return type(self).__bases__[-1], (members_of(self),)

    def __repr__(self) -> str:
        members = "{" + ", ".join(map(repr, self._for(sys._getframe(1)))) + "}"
        text = members if isinstance(self, set) else f"frozenset({members})"
        return text if members != "{}" else f"{type(self).__name__}()"

    def _copied(self: Any, convert: Callable[[object], object] | None = None) -> Any:
        """Return a copy in the order that the program's own has. convert makes it a deep one."""
        if (members := self._in_order()) is None:
            members = list(_natively(self))
            return type(self).__bases__[-1](map(convert, members) if convert else members)
        hashes, is_alike = _hashes_of(self), True
        if convert or not self._is_copied_alike or len(members) < len(self._order):
            keys = list(map(_Key, hashes))
            # A shallow copy makes room for all members first, as a set of a dict's keys does.
            table = set(keys if convert else dict.fromkeys(keys))
            by_key = dict(zip(map(id, keys), members, strict=True))
            members = list(map(by_key.__getitem__, map(id, table)))
            hashes, is_alike = array("q", table), _is_copied_alike(table)
        members = list(map(convert, members)) if convert else members
        made = type(self)(members)
        made._order, made._hashes, made._is_copied_alike = members, hashes, is_alike
        return made

    def copy(self) -> Any:
        return self._copied() if isinstance(self, set) else self

    def __deepcopy__(self, memo: dict[int, object]) -> Any:
        return self._copied(lambda each: copy.deepcopy(each, memo))


class _Key(int):
    """Takes the place in a table that a member with this hash has in the program."""

    __slots__ = ()
    __hash__, __eq__ = int.__index__, object.__eq__


def _hashes_of(value: Any) -> Any:
    """Return the program's hashes of the members, in their order."""
    if not isinstance(value, _Copy) or value._in_order() is None:
        return array("q", map(hash, _natively(value)))
    copied: Any = value
    if len(copied) == len(copied._order):
        return copied._hashes
    return array("q", compress(copied._hashes, map(copied.__contains__, copied._order)))


def _is_copied_alike(value: Any) -> bool:
    return list(map(id, members_of(value.copy()))) == list(map(id, members_of(value)))


def _ignores_order(caller: FrameType) -> bool:
    name = called_name(caller.f_code, caller.f_lasti)
    has_key = "key" in uses_of(caller.f_code).words  # Members with equal keys keep their order.
    is_builtin = name not in caller.f_globals
    return is_builtin and (name == "print" or (name in ("sorted", "min", "max") and not has_key))


def _pop(own: Any) -> object:
    if own._may_have_grown:
        own._for(sys._getframe(1))
    while own._order is not None and own._popped < len(own._order):
        first = own._order[own._popped]
        own._popped += 1
        if first in own:
            own.remove(first)
            return first
    return set.pop(own)


def _growing(name: str) -> Callable[..., object]:
    method = getattr(set, name)

    def grow(own: Any, *others: object) -> object:
        result = method(own, *others)
        own._may_have_grown, own._popped = True, 0
        return result

    return grow


_STATE = {
    "__slots__": ("_order", "_popped", "_may_have_grown", "_holder", "_hashes", "_is_copied_alike")
}
_GROWING = "add", "update", "symmetric_difference_update", "__ior__", "__ixor__"
_METHODS = {"pop": _pop} | {name: _growing(name) for name in _GROWING}
_Set: Any = _LikeItsBase("set", (_Copy, set), _STATE | _METHODS)
_Frozen: Any = _LikeItsBase("frozenset", (_Copy, frozenset), _STATE)
del _Copy.__slots__, _Set.__slots__, _Frozen.__slots__  # Serialisers look for these too.
KINDS = frozenset({set, frozenset})
_TYPE = "__shardline_type__"


@lru_cache(1 << 12)
def retyped(code: CodeType) -> CodeType | None:
    """Return code in which `type(x) is set` holds for a copy, if it asks that in so many words."""
    kinds = uses_of(code).identities & {"set", "frozenset"}
    return renamed(code, "type", _TYPE) if kinds and only_asks_type(code, kinds) else None


def provide_type(namespace: dict[str, object]) -> None:
    namespace[_TYPE] = _type_of


def _type_of(value: object) -> type:
    kind = type(value)
    return kind.__bases__[-1] if type(kind) is _LikeItsBase else kind


def reduce(value: Any, holder: str) -> tuple[Any, ...]:
    """A member may refer to its set, so a set is made before its members."""
    members = members_of(value)
    given = None if isinstance(value, set) else members
    return (
        make,
        (given,),
        (members, holder, _hashes_of(value), _is_copied_alike(value)),
        None,
        None,
        fill,
    )


def make(members: list[object] | None) -> object:
    # Before Python 3.14, `copy.copy` calls `set.copy` for whatever equals `set`.
    getattr(copy, "_copy_dispatch", {})[set] = methodcaller("copy")
    return _Set() if members is None else _Frozen(members)


def fill(made: Any, state: tuple[list[object], str, object, bool]) -> None:
    made._order, made._holder, made._hashes, made._is_copied_alike = state
    if isinstance(made, set):
        set.update(made, state[0])
