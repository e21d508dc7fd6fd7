"""Starts the library's own threads."""

from __future__ import annotations

import signal
import sys
import threading
from collections.abc import Callable
from typing import Any

# Unlike that of `signal`, this does not take the time to make an enum of each number.
_set_mask = sys.modules["_signal"].pthread_sigmask
# On a thread of the library, `mask` is that of the program's thread from which it descends.
_programs = threading.local()


def start_thread(target: Callable[[], object], *, unless_green: bool = False) -> None:
    """Run target on a thread that takes no signals, since those would not wake the main one.

    Under gevent a "thread" is green: it shares its starter's, whose signals must stay as they
    are. A target that blocks in a way that gevent does not patch must then not run.
    """
    starter = threading.get_native_id()
    mask = getattr(_programs, "mask", _set_mask(signal.SIG_BLOCK, ()))

    def run() -> None:
        _programs.is_own = True
        if threading.get_native_id() != starter:
            _programs.mask = mask
            signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
        elif unless_green:
            return
        target()

    threading.Thread(target=run, name="shardline", daemon=True).start()


def is_own_thread() -> bool:
    return hasattr(_programs, "is_own")


def call_back(callback: Callable[[Any], object], argument: object) -> None:
    """Run the program's code with its own signal mask, which its subprocesses inherit."""
    if (mask := getattr(_programs, "mask", None)) is None:
        callback(argument)
        return
    ours = _set_mask(signal.SIG_SETMASK, mask)
    try:
        callback(argument)
    finally:
        _set_mask(signal.SIG_SETMASK, ours)
