"""Keeps what `setup` has done to a child's log when the program's settings come again."""

from __future__ import annotations

import logging
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from .log_hooks import kind_of

_OF_NEW_LOGGER = {"level": 0, "propagate": True, "disabled": False, "filters": [], "handlers": []}
_OF_HANDLER = "level", "formatter", "filters"


def _state() -> dict[tuple[Any, str], Any]:
    """Return the log's fields, each under its owner and name."""
    manager = logging.root.manager
    loggers = [e for e in (logging.root, *manager.loggerDict.values()) if hasattr(e, "handlers")]
    fields: list[tuple[Any, str]] = [(manager, "disable"), (logging, "_logRecordFactory")]
    fields += ((each, name) for each in loggers for name in _OF_NEW_LOGGER)
    fields += ((h, name) for each in loggers for h in each.handlers for name in _OF_HANDLER)
    return {key: v[:] if type(v := getattr(*key, None)) is list else v for key in fields}


def _is_same(one: Any, other: Any) -> bool:
    if type(one) is list:
        return list(map(id, one)) == list(map(id, other))
    return one is other


def _keys(filters: list[object]) -> Iterator[tuple[str, int]]:
    """A filter and its next copy have the same key."""
    counts: Counter[str] = Counter()
    for kind in map(kind_of, filters):
        counts[kind] += 1
        yield kind, counts[kind]


def _merged_filters(before: list[object], after: list[object], now: list[object]) -> list[object]:
    """Return `after` with the program's filters renewed. `before` and `now` have only those."""
    old = dict(zip(map(id, before), _keys(before), strict=True))
    new = dict(zip(_keys(now), now, strict=True))
    kept = [new.get(old[id(each)]) if id(each) in old else each for each in after]
    added = [each for key, each in new.items() if key not in old.values()]
    return [each for each in kept if each is not None] + added


class LogSetup:
    def __init__(self) -> None:
        # The fields that `setup` has changed, with their values before and after it.
        self._changes: dict[tuple[Any, str], tuple[Any, Any]] = {}

    @contextmanager
    def noting(self) -> Iterator[None]:
        """Open and run `setup` inside this."""
        before = _state()
        yield
        for (owner, name), value in _state().items():
            if (owner, name) in before or isinstance(owner, logging.Logger):
                old = before.get((owner, name), _OF_NEW_LOGGER.get(name))
                if not _is_same(old, value):
                    self._changes[owner, name] = old, value

    @contextmanager
    def standing(self) -> Iterator[None]:
        """Write new settings of the log inside this."""
        own = {}
        for (owner, name), (old, new) in self._changes.items():
            if name == "filters":
                owner.filters = old[:]
            elif name == "handlers":
                own[owner] = [each for each in owner.handlers if each in new and each not in old]
                owner.handlers = [each for each in owner.handlers if each not in own[owner]]
        yield
        for (owner, name), (old, new) in self._changes.items():
            if name == "filters":
                owner.filters = _merged_filters(old, new, owner.filters)
            elif name == "handlers":
                owner.handlers = [e for e in owner.handlers if e in new or e not in old]
                owner.handlers += own[owner]
            else:
                setattr(owner, name, new)
        logging.disable(logging.root.manager.disable)  # This clears the loggers' cached levels.
