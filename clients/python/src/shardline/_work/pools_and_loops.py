"""Gives a child its own workings for the program's event loops and joblib pools."""

from __future__ import annotations

import asyncio
import sys
from contextlib import suppress
from typing import Any

_EXECUTOR_MODULES = "joblib.externals.loky.reusable_executor", "loky.reusable_executor"

# A finalizer could act on what the program still uses.
_kept_alive: list[object] = []


def kinds() -> tuple[type, ...]:
    joblib = sys.modules.get("joblib.parallel")
    return asyncio.SelectorEventLoop, *([joblib.Parallel] if joblib else [])


def renew(found: list[Any]) -> None:
    for name in _EXECUTOR_MODULES:  # joblib would wait for ever for the thread that manages it
        if module := sys.modules.get(name):
            _kept_alive.append(vars(module).get("_executor"))
            vars(module)["_executor"] = None
    for each in found:
        with suppress(AttributeError):  # another thread was making it
            if not isinstance(each, asyncio.SelectorEventLoop):
                _leave_block(each)
            elif not each.is_closed() and not each.is_running():
                _renew_loop(each)


def _leave_block(parallel: Any) -> None:
    """Outside its `with` block, a `Parallel` finds workers for each call."""
    if parallel._managed_backend:
        _kept_alive.append(vars(parallel._backend).copy())
        parallel._managed_backend = False
        if hasattr(parallel._backend, "_pool"):
            parallel._backend._pool = None


def _renew_loop(events: Any) -> None:
    """Children would take each other's wake-ups, and wait for the executor's missing threads."""
    _kept_alive.append(vars(events).copy())
    shared, wake_up = events._selector, events._ssock.fileno()
    events._selector, events._default_executor = type(shared)(), None
    for key in shared.get_map().values():
        if key.fd != wake_up:
            with suppress(OSError, ValueError):  # it has been closed
                events._selector.register(key.fileobj, key.events, key.data)
    events._make_self_pipe()
