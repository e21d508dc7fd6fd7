"""Lets a child open for itself the connections that the program keeps for one thread.

Nothing here keeps answers apart: `channels` closes the sockets themselves. This only spares
a function that connects at first use from failing on a closed connection.
"""

from __future__ import annotations

import contextvars
import gc
import hashlib
import io
import logging
import mmap
import os
import pickle
import socket
import stat
import sys
from _thread import _local as Local
from collections import defaultdict
from collections.abc import AsyncGenerator, Coroutine, Generator, Mapping
from contextlib import suppress
from multiprocessing.connection import Connection
from types import FunctionType, ModuleType, SimpleNamespace
from typing import Any

from .._client import Client
from .._log import warn
from ..errors import Invalid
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
_AMBIGUOUS = (
    "as it connects, the function gives the attribute {!r} of a threading.local another value "
    "than the program's, so jobs could need either; keep it apart from the connection, "
    "or clear the local before space.work"
)

# A finalizer could end the program's session with its server.
_kept_alive: list[object] = []
_announced: set[str] = set()
# By a local's ID: what this call has asked it for, and whether the program's own code did.
_asked: defaultdict[int, dict[str, bool]] = defaultdict(dict)


class PerThread:
    """The calling thread's values that hold a connection. Make it in the program."""

    def __init__(self, thread_locals: list[Any]) -> None:
        found = [(local, _connections(local)) for local in thread_locals]
        self._locals = [(local, names) for local, names in found if names]
        self._checks: list[Generator[bool | Invalid, bool, None]] = []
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
            self._checks.append(check := _set_up_again(local, names))
            next(check)
        context = contextvars.Context()
        for variable, value in contextvars.copy_context().items():
            if variable not in self._variables:
                context.run(variable.set, value)
        return context

    def must_repeat(self, error: BaseException | None) -> bool:
        """Return whether a call's results do not count. Raise if no call's can."""
        verdicts = [check.send(error is not None) for check in self._checks]
        _asked.clear()
        for verdict in verdicts:
            if isinstance(verdict, Invalid):
                raise Invalid(*verdict.args)
        if any(verdicts):
            _announce_once("a job runs again, now that a threading.local is as in the program")
        return any(verdicts)


def _set_up_again(local: Any, connections: set[str]) -> Generator[bool | Invalid, bool, None]:
    """Take away a local's connections, and see that the function makes only those anew.

    It is sent whether each call of the function has raised, and yields whether to repeat it.
    """
    values, is_plain = _values(local), type(local) is Local
    _kept_alive.append(values.copy())
    kept = {name: value for name, value in values.items() if name not in connections}
    if is_plain:
        for name in connections:
            values.pop(name, None)
            hooks.put(Local, name, _Absent(name))
    else:  # a class's attributes belong together
        _start_anew(local)
        _note_reads(type(local))
    may_clear = is_plain
    while connections:
        kept = values.copy() if is_plain else kept
        yield False
        asked = _asked[id(local)]
        is_cleared = bool(connections & asked.keys() - values.keys() and kept and may_clear)
        if is_cleared:  # one of the rest may say that the function is set up
            _kept_alive.append(values.copy())
            values.clear()
            may_clear = yield True
        if is_plain:
            made = connections & values.keys()
        else:  # a flag beside a connection that is closed again must differ
            is_closed = any(values.get(name) is None for name in connections & asked.keys())
            made = connections.copy() if asked and not is_closed else set()
        connections -= made
        is_compared = any(asked.values()) and (is_cleared or bool(made))
        changed = {
            name: before
            for name in (kept.keys() & values.keys() if is_compared else ())
            if values[name] is not kept[name]
            and (before := _fingerprint(kept[name])) != _fingerprint(values[name])
        }
        lost = kept.keys() - values.keys() if is_cleared or is_compared else set()
        if lost or changed:
            values.update({name: kept[name] for name in (*lost, *changed)})
            yield True
        # What a call changes anyway is the function's own, as a counter is.
        for name, before in changed.items():
            while before == _fingerprint(values.get(name)):
                yield Invalid(_AMBIGUOUS.format(name))
    while True:
        yield False


class _Absent:
    """Notes that a forgotten attribute is missed, even if the function catches the error."""

    def __init__(self, name: str) -> None:
        self._name = name

    def __get__(self, local: object, kind: type) -> object:
        _asked[id(local)][self._name] = _is_own(sys._getframe(1).f_globals)
        raise AttributeError(f"{kind.__name__!r} object has no attribute {self._name!r}")


def _note_reads(kind: type) -> None:
    def read(local: object, name: str) -> object:
        _asked[id(local)][name] = True
        return original(local, name)

    original: Any = kind.__getattribute__
    module = sys.modules.get(kind.__module__)
    if module and _is_own(vars(module)) and not _is_for_event_loops(kind):
        kind.__getattribute__ = read  # type: ignore[assignment,method-assign]


def _is_own(namespace: Mapping[str, Any]) -> bool:
    """What an installed library keeps beside its connection is its own business."""
    return "-packages" not in str(namespace.get("__file__"))


def _is_for_event_loops(kind: type) -> bool:
    return kind.__module__.partition(".")[0] in _EVENT_LOOP_PACKAGES


class _Describer(pickle.Pickler):
    """Writes the name of its kind in place of whatever cannot be pickled."""

    def reducer_override(self, value: Any) -> Any:
        if value is str:
            return NotImplemented
        if not isinstance(value, (type, FunctionType)):
            with suppress(Exception):
                if not isinstance(reduced := value.__reduce_ex__(4), str):
                    return str, (), (type(value).__name__, *reduced[1:3]), *reduced[3:5]
        return str, (getattr(value, "__qualname__", type(value).__name__),)


def _fingerprint(value: object) -> bytes:
    digest = hashlib.sha256()
    with suppress(Exception):
        _Describer(SimpleNamespace(write=digest.update)).dump(value)
    return digest.digest()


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
