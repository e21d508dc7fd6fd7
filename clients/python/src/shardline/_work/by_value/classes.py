"""What the copy of a class needs beyond cloudpickle's account of it."""

from __future__ import annotations

from collections import abc
from types import FunctionType, MemberDescriptorType
from typing import Any

# No methods make a class one of these.
_COLLECTIONS = (
    *(abc.Sequence, abc.Mapping, abc.Set),
    *(abc.MutableSequence, abc.MutableMapping, abc.MutableSet),
)


def in_order(kind: type, chosen: dict[str, object]) -> dict[str, object]:
    """cloudpickle sorts the attributes, omits those that a base has, and keeps private slots."""

    def is_repeated(name: str, value: object) -> bool:
        if name.startswith("__") and not is_method(value):
            return False
        return any(name in vars(base) and vars(base)[name] is value for base in kind.__bases__)

    def is_slot(name: str, value: Any) -> bool:
        is_member = type(value) is MemberDescriptorType
        return is_member and (value.__objclass__, value.__name__) == (kind, name)

    chosen = {name: each for name, each in chosen.items() if not is_slot(name, each)}
    own = vars(kind).items()
    return {name: each for name, each in own if name in chosen or is_repeated(name, each)} | chosen


def registered_as(kind: type) -> list[type]:
    """Return the kinds of collection that a class counts as without inheriting from them."""
    return [base for base in _COLLECTIONS if base not in kind.__mro__ and issubclass(kind, base)]


def is_method(value: Any) -> bool:
    if type(value) in (staticmethod, classmethod):
        value = value.__func__
    return type(value.fget if type(value) is property else value) is FunctionType
