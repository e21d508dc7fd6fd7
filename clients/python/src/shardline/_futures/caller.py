"""Lets one thread submit calls with the settings of another."""

from __future__ import annotations

from collections.abc import Callable
from contextvars import ContextVar, copy_context
from typing import TypeVar

from .._work.by_value import pickler
from .._work.by_value.objects import Reduced

T = TypeVar("T")

acted_for: ContextVar[Caller | None] = ContextVar("acted_for", default=None)


class Caller:
    """What belongs to the thread that makes this, as it is now."""

    def __init__(self) -> None:
        self.settings, self._context = pickler.known_settings(), copy_context()
        self._locals: dict[int, tuple[object, Reduced | None]] = {}

    def run(self, function: Callable[..., T], *args: object) -> T:
        context = self._context.copy()
        context.run(acted_for.set, self)
        return context.run(function, *args)

    def first_copy(self, local: object, reduced: Reduced | None) -> Reduced | None:
        """Only its own thread can read a `threading.local`, and that thread submits first."""
        return self._locals.setdefault(id(local), (local, reduced))[1]


def known_settings() -> dict[str, object]:
    caller = acted_for.get()
    return dict(caller.settings) if caller else pickler.known_settings()
