"""Times a fork so that no other thread is at work in native code, where it may hold a lock.

While this thread keeps the interpreter lock, every other one soon sleeps: it waits for input, or
has left its native code and waits for the interpreter. Calls through `PyDLL` keep that lock.
"""

from __future__ import annotations

import ctypes
import os
import sys
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from .._transport.fork import no_fork
from . import procfs

# A thread that computes for longer is not waited for.
_LONGEST_WAIT_SECONDS = 1.0
_SWITCH_SECONDS = 0.1
_NAP_MICROSECONDS = 200
_STATUS_BYTES = 128

_libc = ctypes.PyDLL(None)
_forking = threading.local()
# One thread at a time changes the switch interval.
_turn = threading.RLock()


@contextmanager
def forking(in_child: Callable[[], object]) -> Iterator[None]:
    """Apply to this thread's next fork, whose child calls in_child before the fork returns."""
    with _turn:
        _forking.in_child, _forking.interval = in_child, sys.getswitchinterval()
        _forking.interruption = None
        try:
            yield
        finally:
            _forking.in_child = None
            sys.setswitchinterval(_forking.interval)
    if _forking.interruption is not None:
        raise _forking.interruption


def _before_fork() -> None:
    if getattr(_forking, "in_child", None):
        try:
            _await_quiet()
        except BaseException as error:  # Python would ignore what a signal handler has raised
            _forking.interruption = error


def _await_quiet() -> None:
    deadline = time.monotonic() + _LONGEST_WAIT_SECONDS
    while time.monotonic() < deadline:
        no_fork.await_clear()
        threads = set(procfs.numbers_in("/proc/self/task")) - {threading.get_native_id()}
        sys.setswitchinterval(_SWITCH_SECONDS)
        # One pass could miss a thread that another wakes on its way to sleep.
        passes = 0
        while passes < 2 and time.monotonic() < deadline:
            passes = 0 if any(map(_is_at_work, threads)) else passes + 1
            _libc.usleep(_NAP_MICROSECONDS)
        if no_fork.is_clear:  # or the barrier would let the others run again
            return
        sys.setswitchinterval(_forking.interval)


def _is_at_work(thread: int) -> bool:
    fd = _libc.open(b"/proc/self/task/%d/stat" % thread, os.O_RDONLY | os.O_CLOEXEC)
    if fd < 0:
        return False
    status = ctypes.create_string_buffer(_STATUS_BYTES)
    _libc.read(fd, status, ctypes.c_size_t(_STATUS_BYTES))
    _libc.close(fd)
    return status.raw.rpartition(b") ")[2].startswith((b"R", b"D"))


def _after_fork_in_child() -> None:
    global _turn
    _turn = threading.RLock()
    if in_child := getattr(_forking, "in_child", None):
        _forking.in_child = None
        sys.setswitchinterval(_forking.interval)
        in_child()


os.register_at_fork(before=_before_fork, after_in_child=_after_fork_in_child)
