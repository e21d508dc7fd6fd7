"""Runs a function on SIGTERM, and then lets the process die of it."""

from __future__ import annotations

import math
import os
import signal
import threading
import time
from collections.abc import Callable
from contextlib import AbstractContextManager, nullcontext

from .. import _log
from .._threads import start_thread

# Ignored by default and all but unused, so it can interrupt a wait without harm.
_NUDGE = signal.SIGURG
_NUDGE_AFTER = (0.1, 0.4, 1.5)


class Sigterm:
    """Takes over only from the default action, and must be as sure as that to end the process.

    Python runs a handler between the main thread's bytecodes. If the signal goes to another
    thread, or arrives as the main one enters a wait, that may be never. So a thread hears
    of the signal through the wake-up pipe, and interrupts the main thread's wait.
    """

    def __init__(self, last_act: Callable[[], object]) -> None:
        self._last_act = last_act
        # When Ctrl-C was last heard of, if the wake-up pipe is this object's.
        self.interrupted_at = -math.inf
        # A child of `space.work` uses this to keep a handler of its own in front.
        self.around_take_over: Callable[[], AbstractContextManager[None]] = nullcontext
        self._forking = threading.local()
        self._pipe: tuple[int, int] | None = None

    def take_over(self) -> None:
        on_main_thread = threading.current_thread() is threading.main_thread()
        if not on_main_thread or signal.getsignal(signal.SIGTERM) != signal.SIG_DFL:
            return
        if self._pipe is None:
            reader, writer = self._pipe = os.pipe()
            os.set_blocking(writer, False)
            _replace_wakeup_fd(-1, writer)
            start_thread(lambda: self._nudge(reader), unless_green=True)
        if signal.getsignal(_NUDGE) == signal.SIG_DFL:
            signal.signal(_NUDGE, _do_nothing)
        with self.around_take_over():
            signal.signal(signal.SIGTERM, self._handle)

    def before_fork(self) -> None:
        """Hold the signal back, since Python forgets one that a child gets as it starts."""
        self._forking.mask = signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])

    def after_fork(self) -> None:
        signal.pthread_sigmask(signal.SIG_SETMASK, self._forking.mask)

    def after_fork_in_child(self) -> None:
        if signal.getsignal(signal.SIGTERM) == self._handle:
            signal.signal(signal.SIGTERM, signal.SIG_DFL)
        if self._pipe is not None:
            _replace_wakeup_fd(self._pipe[1], -1)
            for end in self._pipe:
                os.close(end)
            self._pipe = None
        self.after_fork()

    def _handle(self, _number: int, _frame: object) -> None:
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
        try:
            with _log.held_back():
                self._last_act()
        finally:
            signal.raise_signal(signal.SIGTERM)
            os._exit(128 + signal.SIGTERM)  # process 1 of a container ignores the default action

    def _nudge(self, reader: int) -> None:
        """Never send SIGTERM itself: a child that native code forked writes to the same pipe."""
        main = threading.main_thread().ident
        assert main is not None
        while numbers := os.read(reader, 256):
            if signal.SIGINT in numbers:
                self.interrupted_at = time.monotonic()
            for delay in _NUDGE_AFTER if signal.SIGTERM in numbers else ():
                time.sleep(delay)
                ours = signal.getsignal(signal.SIGTERM) == self._handle
                if ours and signal.getsignal(_NUDGE) is _do_nothing:
                    signal.pthread_kill(main, _NUDGE)


def _do_nothing(_number: int, _frame: object) -> None:
    pass


def _replace_wakeup_fd(old: int, new: int) -> None:
    """A process has one, so leave it to an event loop that has set its own."""
    found = signal.set_wakeup_fd(new, warn_on_full_buffer=False)
    if found != old:
        signal.set_wakeup_fd(found)
