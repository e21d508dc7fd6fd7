"""Notes in a child that a signal to stop has reached a handler, which may cut a job short.

A handler may be there for only a part of a job, and the wake-up descriptor may belong to an event
loop. So each handler is wrapped as it is set. A native one cannot be, so while SIGTERM has such a
handler, any job may have been cut short.
"""

from __future__ import annotations

import ctypes
import math
import signal
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any, NamedTuple

_STOPS = signal.SIGTERM, signal.SIGINT, signal.SIGHUP
# A handler may set a flag that cuts the next jobs short too, before the worker has its own signal.
_LINGERING_SECONDS = 1.0

_came_at = _job_began_at = -math.inf

_handler_of = ctypes.PYFUNCTYPE(ctypes.c_size_t, ctypes.c_int)(("PyOS_getsig", ctypes.pythonapi))
# The kernel shows one of these unless native code has set a handler. `watch` adds Python's.
_seen_handlers = {int(signal.SIG_DFL), int(signal.SIG_IGN)}
# This is the handler of `covering` while it passes SIGTERM on to a native one.
_hiding_handler: int | None = None


class _Noting(NamedTuple):
    handler: Callable[..., object]

    def __call__(self, *args: object) -> object:
        global _came_at
        _came_at = time.monotonic()
        return self.handler(*args)


def watch() -> None:
    native: Any = sys.modules["_signal"]  # The functions of `signal` call these.
    set_handler, get_handler = native.signal, native.getsignal

    def set_noting(number: int, handler: Any) -> object:
        is_noted = number in _STOPS and callable(handler)
        before = set_handler(number, _Noting(handler) if is_noted else handler)
        _seen_handlers.add(_handler_of(number))
        return _unwrapped(before)

    native.signal, native.getsignal = set_noting, lambda number: _unwrapped(get_handler(number))


def _unwrapped(handler: object) -> object:
    return handler.handler if isinstance(handler, _Noting) else handler


@contextmanager
def covering() -> Iterator[None]:
    """Let the block set the library's own native handler, which passes SIGTERM on to the last."""
    global _hiding_handler
    hides = _has_native_handler()
    yield
    _seen_handlers.add(own := _handler_of(signal.SIGTERM))
    _hiding_handler = own if hides else None


def _has_native_handler() -> bool:
    handler = _handler_of(signal.SIGTERM)
    return handler not in _seen_handlers or handler == _hiding_handler


def begin_job() -> None:
    global _job_began_at
    _job_began_at = time.monotonic()


def have_come() -> bool:
    """Return whether one may have come during the present job, or just before it."""
    return _came_at > _job_began_at - _LINGERING_SECONDS or _has_native_handler()


def came_during_job() -> bool:
    return _came_at > _job_began_at
