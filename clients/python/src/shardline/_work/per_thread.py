"""Lets a child make for itself what the program keeps for one thread or process."""

from __future__ import annotations

import contextvars
import gc
import sys
from _thread import _local as Local
from types import FunctionType, ModuleType
from typing import Any

__all__ = ["Local", "context_without_connections", "forget_connections", "forget_executors"]

# Anything larger is no mere setting.
_MOST_OBJECTS = 100_000
_SIGNS_OF_A_CONNECTION = "close", "disconnect", "fileno"
_EXECUTOR_MODULES = "joblib.externals.loky.reusable_executor", "loky.reusable_executor"

# A finalizer could end the program's session with its server.
_kept_alive: list[object] = []


def forget_connections(thread_locals: list[Any]) -> None:
    """Start each `threading.local` that holds a connection or an event loop as on a new thread."""
    for local in thread_locals:
        # Only the collector shows the constructor's arguments, and whether this thread has values.
        parts = [each for each in gc.get_referents(local) if each is not type(local)]
        dicts = [each for each in parts if type(each) is dict]
        if not any(type(values) is dict for each in dicts for values in each.values()):
            continue
        values = Local.__getattribute__(local, "__dict__")
        if _holds_connection(values):
            _kept_alive.append(values.copy())
            values.clear()
            if type(local).__init__ is not Local.__init__:
                at = max(n for n, each in enumerate(parts) if type(each) is tuple)
                *keywords, _ = (each for each in parts[at:] if type(each) is dict)
                type(local).__init__(local, *parts[at], **(keywords[0] if keywords else {}))


def context_without_connections() -> contextvars.Context:
    """Return the present context, less the variables that hold a connection or an event loop."""
    context = contextvars.Context()
    for variable, value in contextvars.copy_context().items():
        # Without a large table, a job would use the variable's default in silence.
        if not _holds_connection(value, if_large=False):
            context.run(variable.set, value)
    return context


def forget_executors() -> None:
    """joblib would wait for ever for the thread that manages the program's pool."""
    for name in _EXECUTOR_MODULES:
        if module := sys.modules.get(name):
            _kept_alive.append(vars(module).get("_executor"))
            vars(module)["_executor"] = None


def _holds_connection(values: object, *, if_large: bool = True) -> bool:
    found, seen = [values], set()
    for each in found:
        kind = type(each)
        if id(each) in seen or issubclass(kind, (type, ModuleType)):
            continue
        seen.add(id(each))
        if any(hasattr(kind, n) for n in _SIGNS_OF_A_CONNECTION):
            return True
        if len(found) > _MOST_OBJECTS:
            return if_large
        found += (each.__closure__ or ()) if type(each) is FunctionType else gc.get_referents(each)
    return False
