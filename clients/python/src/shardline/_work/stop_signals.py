"""Notes in a child that a signal to stop has reached a handler, which may cut a job short.

A handler may be there for only a part of a job, and the wake-up descriptor may belong to an event
loop. So each handler is wrapped as it is set.
"""

from __future__ import annotations

import math
import signal
import sys
import time
from collections.abc import Callable
from typing import Any, NamedTuple

_STOPS = signal.SIGTERM, signal.SIGINT, signal.SIGHUP
# A handler may set a flag that cuts the next jobs short too, before the worker has its own signal.
_LINGERING_SECONDS = 1.0

_came_at = _job_began_at = -math.inf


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
        return _unwrapped(set_handler(number, _Noting(handler) if is_noted else handler))

    native.signal, native.getsignal = set_noting, lambda number: _unwrapped(get_handler(number))


def _unwrapped(handler: object) -> object:
    return handler.handler if isinstance(handler, _Noting) else handler


def begin_job() -> None:
    global _job_began_at
    _job_began_at = time.monotonic()


def have_come() -> bool:
    """Return whether one came during the present job, or just before it."""
    return _came_at > _job_began_at - _LINGERING_SECONDS


def came_during_job() -> bool:
    return _came_at > _job_began_at
