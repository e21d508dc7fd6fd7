"""Notices cheaply that a function which a call names has been replaced in its library."""

from __future__ import annotations

import sys
from collections.abc import Iterable
from functools import partialmethod
from types import ModuleType
from typing import Any


class Patches:
    def __init__(self) -> None:
        # What was last seen under each name of each module or class, by that one's ID.
        self._seen: dict[tuple[int, str], object] = {}

    def may_be_new(self, modules: Iterable[str], classes: Iterable[type], names: set[str]) -> bool:
        """Return whether these, or the modules' classes, have a new function by such a name."""
        owners: list[Any] = [*map(sys.modules.get, modules), *classes]
        for kind in ModuleType, type:
            owners += [each for _, each in _named(owners, names) if issubclass(type(each), kind)]
        owners += [base for each in owners if issubclass(type(each), type) for base in each.__mro__]
        new = {
            place: each
            for place, each in _named(owners, names)
            if (callable(each) or type(each) in (classmethod, property, partialmethod))
            and self._seen.get(place) is not each
        }
        self._seen |= new
        return bool(new)


def _named(owners: list[object], names: set[str]) -> list[tuple[tuple[int, str], object]]:
    namespaces = {id(owner): getattr(owner, "__dict__", {}) for owner in owners}
    return [
        ((key, name), namespace.get(name))
        for key, namespace in namespaces.items()
        for name in names
        if name in namespace
    ]
