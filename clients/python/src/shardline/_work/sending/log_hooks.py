"""Keeps the log's filters, formatters and record factory together with what a job changes in them.

They travel with the settings, and so apart from the function. A parcel that holds any part of a
hook therefore takes the whole hook too, and its copy replaces the one that the settings have given.
"""

from __future__ import annotations

import sys
from collections.abc import Iterator
from contextlib import suppress
from importlib import import_module
from types import FunctionType
from typing import Any, NamedTuple

from . import settings
from .digests import LocalDigester
from .objects import Unsendable
from .reach import cannot_change


class Hook(NamedTuple):
    value: Any
    logger: str | None = None
    """The record factory has none."""
    handler: int | None = None
    position: int | None = None
    """Only a filter has one."""

    @property
    def is_stock(self) -> bool:
        return getattr(self.value, "__module__", "") == "logging"


def among(known: dict[str, Any]) -> Iterator[Hook]:
    if "logging" not in known:
        return
    if (factory := known[settings.RECORD_FACTORY]) is not sys.modules["logging"].LogRecord:
        yield Hook(factory)
    for name, (own, handlers) in known["logging"][2].items():
        for number, facts in [(None, own), *enumerate(handlers)] if handlers or own[-1] else ():
            yield from (Hook(each, name, number, at) for at, each in enumerate(facts[-1]))
            if number is not None and facts[2]:
                yield Hook(facts[2], name, number)


def by_parts(known: dict[str, Any]) -> dict[int, list[tuple[Hook, object]]]:
    """Return the hooks under the ID of each part that can change, with that part to keep its ID."""
    found: dict[int, list[tuple[Hook, object]]] = {}
    for hook in among(known):
        for part in hook.value, *(() if hook.is_stock else _parts(hook.value)):
            found.setdefault(id(part), []).append((hook, part))
    return found


def _parts(hook: object) -> list[object]:
    """One that cannot be copied has none, and refuses a job that logs through it."""
    with suppress(Unsendable, RecursionError):
        (digester := LocalDigester()).of(hook)
        parts = [] if digester.unreadable else [each for each, _ in digester.parts().values()]
        cells = [e for each in parts if type(each) is FunctionType for e in each.__closure__ or ()]
        return [each for each in (*parts, *cells) if not cannot_change(each)]
    return []


def kind_of(hook: object) -> str:
    return getattr(hook, "__qualname__", type(hook).__qualname__)


def put(value: Any, name: str | None, number: int | None, position: int | None) -> None:
    """A hook of another kind stays, since `setup` has put it there."""

    def chosen(old: object) -> Any:
        return value if kind_of(old) == kind_of(value) else old

    logging = import_module("logging")
    if name is None:
        logging.setLogRecordFactory(chosen(logging.getLogRecordFactory()))
        return
    handlers = settings.given_handlers.get(name, [])
    for owner in [logging.getLogger(name)] if number is None else handlers[number : number + 1]:
        if position is None:
            owner.formatter = chosen(owner.formatter)
        elif position < len(owner.filters):
            owner.filters[position] = chosen(owner.filters[position])
