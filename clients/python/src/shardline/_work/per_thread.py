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
from collections import defaultdict
from collections.abc import AsyncGenerator, Coroutine, Generator, Iterable
from multiprocessing.connection import Connection
from types import FunctionType, ModuleType
from typing import Any

from .._log import warn
from .._transport.lifecycle import Client
from . import hooks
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
# By a local's ID: the attributes that this call has asked for in vain.
_missed: defaultdict[int, set[str]] = defaultdict(set)


class PerThread:
    """The calling thread's values that hold a connection. Make it in the program."""

    def __init__(self, thread_locals: list[Any]) -> None:
        found = [(local, _connections(local)) for local in thread_locals]
        self._locals = [(local, names) for local, names in found if names]
        self._checks: list[Generator[bool, bool, None]] = []
        self._variables = [
            variable
            for variable, value in contextvars.copy_context().items()
            # With another default, a job would compute with that and never notice.
            if _default(variable) is None and _holds_connection(value)
        ]
        for local, names in self._locals:
            if type(local) is Local:
                for name in names:
                    _announce(f"the attribute {name!r} of a threading.local")
            elif not _is_for_event_loops(type(local)):
                _announce(f"the values of the threading.local {type(local).__qualname__}")
        for variable in self._variables:
            _announce(f"the context variable {variable.name!r}")

    def enter_child(self) -> contextvars.Context:
        """Forget those values, and return the context for jobs."""
        for local, names in self._locals:
            _kept_alive.append(_values(local).copy())
            if type(local) is Local:
                self._checks.append(check := _set_up_again(local, names))
                next(check)
            else:  # a class's attributes belong together
                _start_anew(local)
        context = contextvars.Context()
        for variable, value in contextvars.copy_context().items():
            if variable not in self._variables:
                context.run(variable.set, value)
        return context

    def must_repeat(self, error: BaseException | None) -> bool:
        """Return whether a call has gone without an attribute that was taken from it."""
        verdicts = [check.send(error is not None) for check in self._checks]
        _missed.clear()
        if any(verdicts):
            _announce_once("a job runs again, since it missed an attribute of a threading.local")
        return any(verdicts)


def _set_up_again(local: Any, connections: set[str]) -> Generator[bool, bool, None]:
    """Take away a local's connections, and the rest too if the function then misses one.

    It is sent whether each call of the function has raised, and yields whether to repeat it.
    """
    values, may_clear = _values(local), True
    _take_away(values, connections)
    while True:
        yield False
        connections -= values.keys()
        if may_clear and values and connections & _missed[id(local)]:
            _kept_alive.append(kept := values.copy())
            _take_away(values, kept)  # one of these may say that the function is set up
            may_clear = yield True
            connections -= values.keys()
            settings = kept.keys() - values.keys()
            values.update({name: kept[name] for name in settings})
            if settings & _missed[id(local)]:
                yield True


def _take_away(values: dict[str, object], names: Iterable[str]) -> None:
    for name in names:
        values.pop(name, None)
        hooks.put(Local, name, _Absent(name))


class _Absent:
    """Notes that a forgotten attribute is missed, even if the function catches the error."""

    def __init__(self, name: str) -> None:
        self._name = name

    def __get__(self, local: object, kind: type) -> object:
        _missed[id(local)].add(self._name)
        raise AttributeError(f"{kind.__name__!r} object has no attribute {self._name!r}")


def _is_for_event_loops(kind: type) -> bool:
    return kind.__module__.partition(".")[0] in _EVENT_LOOP_PACKAGES


def _connections(local: Any) -> set[str]:
    return {name for name, value in _values(local).copy().items() if _holds_connection(value)}


def _announce(what: str) -> None:
    _announce_once(f"jobs start without {what}, since no connection can be shared")


def _announce_once(message: str) -> None:
    if message not in _announced:
        _announced.add(message)
        warn(message)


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
