"""Lets a child open for itself the connections that the program keeps for one thread.

Nothing here keeps answers apart: `channels` closes the sockets themselves. This only spares
a function that connects at first use from failing on a closed connection.
"""

from __future__ import annotations

import contextvars
import gc
import io
import logging
import mmap
import os
import socket
import stat
import sys
from _thread import _local as Local
from collections.abc import AsyncGenerator, Coroutine, Generator
from multiprocessing.connection import Connection
from types import FunctionType, ModuleType
from typing import Any

from .._client import Client
from .._log import warn
from .channels import is_standard_stream

__all__ = ["Local", "PerThread"]

# All threads share these, and what they lead to is no part of a thread's value.
_SHARED = type, ModuleType, logging.Logger, logging.Handler, Client, Local, contextvars.Context
_ATOMS = frozenset({int, float, str, bytes, bool, type(None)})
# A native object hides its descriptor. It is a handle if it has one of these methods.
_HANDLE_METHODS = "close", "disconnect", "finish", "fileno"
_NO_HANDLES = io.IOBase, mmap.mmap, Generator, AsyncGenerator, Coroutine
# What these keep for a thread is their event loop and nothing of the program's.
_EVENT_LOOP_PACKAGES = "asyncio", "gevent", "uvloop"

# A finalizer could end the program's session with its server.
_kept_alive: list[object] = []
_announced: set[str] = set()


class PerThread:
    """The calling thread's values that hold a connection. Make it in the program."""

    def __init__(self, thread_locals: list[Any]) -> None:
        self._attributes = [
            (local, name)
            for local in thread_locals
            for name, value in _values(local).copy().items()
            if _holds_connection(value)
        ]
        self._variables = [
            variable
            for variable, value in contextvars.copy_context().items()
            # With another default, a job would compute with that and never notice.
            if _default(variable) is None and _holds_connection(value)
        ]
        # A local's values, while the function sets it up as on a new thread.
        self._set_aside: list[tuple[Any, dict[str, object]]] = []
        for local, name in self._attributes:
            if type(local) is Local:
                _announce(f"the attribute {name!r} of a threading.local")
            elif type(local).__module__.partition(".")[0] not in _EVENT_LOOP_PACKAGES:
                _announce(f"the values of the threading.local {type(local).__qualname__}")
        for variable in self._variables:
            _announce(f"the context variable {variable.name!r}")

    def enter_child(self) -> contextvars.Context:
        """Forget those values, and return the context for jobs."""
        renewed = set()
        for local, name in self._attributes:
            if type(local) is Local:
                _kept_alive.append(_values(local).pop(name, None))
            elif id(local) not in renewed:  # a class's attributes belong together
                renewed.add(id(local))
                _start_anew(local)
        context = contextvars.Context()
        for variable, value in contextvars.copy_context().items():
            if variable not in self._variables:
                context.run(variable.set, value)
        return context

    def must_repeat(self, error: BaseException | None) -> bool:
        """Have a function that misses a forgotten attribute set its local up again, once.

        What is left in the local may be settings, or may say that the function is set up.
        Only this error shows which. Values that the function does not set again are settings,
        so they come back, and the call that lacked them does not count.
        """
        if self._set_aside:
            local, before = self._set_aside.pop()
            settings = {name: before[name] for name in before.keys() - vars(local).keys()}
            vars(local).update(settings)
            if settings:
                return True
        if not isinstance(error, AttributeError) or type(local := error.obj) is not Local:
            return False
        if not any(each is local and name == error.name for each, name in self._attributes):
            return False
        self._attributes = [each for each in self._attributes if each[0] is not local]
        self._set_aside.append((local, before := vars(local).copy()))
        _kept_alive.append(before)
        vars(local).clear()
        return True


def _announce(what: str) -> None:
    if what not in _announced:
        _announced.add(what)
        warn(f"jobs start without {what}, as on a new thread, since no connection can be shared")


def _default(variable: contextvars.ContextVar[Any]) -> object:
    try:
        default = contextvars.Context().run(variable.get)
    except LookupError:
        return None
    return None if type(default) is object else default


def _parts(local: Any) -> list[Any]:
    """Only the collector shows the constructor's arguments, and whether any thread has values."""
    return [each for each in gc.get_referents(local) if each is not type(local)]


def _values(local: Any) -> dict[str, object]:
    dicts = [each for each in _parts(local) if type(each) is dict]
    if not any(type(values) is dict for each in dicts for values in list(each.values())):
        return {}
    values: dict[str, object] = Local.__getattribute__(local, "__dict__")
    return values


def _start_anew(local: Any) -> None:
    parts, values = _parts(local), _values(local)
    _kept_alive.append(values.copy())
    values.clear()
    if type(local).__init__ is not Local.__init__:
        at = max(n for n, each in enumerate(parts) if type(each) is tuple)
        *keywords, _ = (each for each in parts[at:] if type(each) is dict)
        type(local).__init__(local, *parts[at], **(keywords[0] if keywords else {}))


def _holds_connection(value: object) -> bool:
    modules = list(sys.modules.values())
    seen = {id(vars(each)) for each in modules if type(each) is ModuleType}
    is_handle: dict[type, bool] = {}
    found = [value]
    while found:
        each = found.pop()
        kind = type(each)
        if kind in _ATOMS or id(each) in seen or issubclass(kind, _SHARED):
            continue
        seen.add(id(each))
        if issubclass(kind, (socket.socket, io.FileIO, Connection)):
            if _is_open_connection(each):
                return True
            continue
        if kind not in is_handle:
            is_handle[kind] = _is_native_handle(kind)
        if is_handle[kind]:
            return True
        found += (each.__closure__ or ()) if type(each) is FunctionType else gc.get_referents(each)
    return False


def _is_open_connection(end: Any) -> bool:
    try:
        file = os.fstat(end.fileno())
    except (OSError, ValueError):  # it is closed
        return False
    # The pipes of multiprocessing's queues are made to be shared.
    is_pipe = stat.S_ISFIFO(file.st_mode) and not isinstance(end, Connection)
    return (is_pipe or stat.S_ISSOCK(file.st_mode)) and not is_standard_stream(file)


def _is_native_handle(kind: type) -> bool:
    methods = (getattr(kind, name, None) for name in _HANDLE_METHODS)
    is_native = any(callable(each) and not isinstance(each, FunctionType) for each in methods)
    return is_native and not issubclass(kind, _NO_HANDLES)
