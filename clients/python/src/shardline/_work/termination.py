"""Tells running workers of a SIGTERM that the program handles itself.

Their jobs' programs may have had the signal too, and a handler that only sets `stop_event` would
have what those printed stored.
"""

from __future__ import annotations

import os
import signal
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from types import FrameType

from .._transport.sigterm import Sigterm

# Each has the process that it belongs to, since a fork inherits them.
_listeners: dict[Callable[[], None], int] = {}


class _Relay:
    def __init__(self, handler: Callable[[int, FrameType | None], object]) -> None:
        self.handler = handler

    def __call__(self, number: int, frame: FrameType | None) -> None:
        for listener, pid in list(_listeners.items()):
            if pid == os.getpid():
                listener()
        self.handler(number, frame)


@contextmanager
def before_own_handler(listener: Callable[[], None]) -> Iterator[None]:
    """Only the main thread can put a listener in front of the handler."""
    on_main_thread = threading.current_thread() is threading.main_thread()
    handler = signal.getsignal(signal.SIGTERM)
    is_ours = isinstance(getattr(handler, "__self__", handler), (Sigterm, _Relay))
    try:
        _listeners[listener] = os.getpid()
        if on_main_thread and callable(handler) and not is_ours:
            signal.signal(signal.SIGTERM, _Relay(handler))
        yield
    finally:
        _listeners.pop(listener, None)
        relay = signal.getsignal(signal.SIGTERM)
        if on_main_thread and isinstance(relay, _Relay) and not _listeners:
            signal.signal(signal.SIGTERM, relay.handler)
