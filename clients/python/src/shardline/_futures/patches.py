"""Notices cheaply that a function which a call names has been replaced in its library."""

from __future__ import annotations

import sys
from collections.abc import Iterable, Iterator, Mapping
from types import FunctionType
from typing import Any


class Patches:
    def __init__(self) -> None:
        self._seen: dict[tuple[str, ...], FunctionType] = {}

    def may_be_new(self, modules: Iterable[str], names: set[str]) -> bool:
        """Return whether these modules or their classes have a new function by such a name."""
        present: dict[tuple[str, ...], FunctionType] = {}
        for module in modules:
            namespace = getattr(sys.modules.get(module), "__dict__", {})
            present.update(_functions((module,), namespace, names))
            for name in names:
                if issubclass(type(owner := namespace.get(name)), type):
                    present.update(_functions((module, name), vars(owner), names))
        is_new = not present.items() <= self._seen.items()
        self._seen |= present
        return is_new


def _functions(
    path: tuple[str, ...], namespace: Mapping[str, Any], names: set[str]
) -> Iterator[tuple[tuple[str, ...], FunctionType]]:
    for name in names:
        if type(value := namespace.get(name)) is FunctionType:
            yield (*path, name), value
