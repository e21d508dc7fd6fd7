"""Keeps a fork from copying a lock that one of this library's threads holds.

OpenSSL and the name resolver take locks while the interpreter lock is released. A child that is
forked at that moment hangs for ever in its own first connection.
"""

from __future__ import annotations

import os
import threading
import time

# A thread that has not gone by then is a green one, or its ID has been given to another.
_EXIT_SECONDS = 1.0


class _ForkBarrier:
    """Any number of threads may be inside `with`. A fork by another thread waits until none is."""

    def __init__(self) -> None:
        self.reset()

    def reset(self) -> None:
        self._changed = threading.Condition()
        self._inside: list[int] = []
        # The system's IDs of threads that may still be exiting, and until when.
        self._exiting: dict[int, float] = {}

    def __enter__(self) -> None:
        with self._changed:
            self._inside.append(threading.get_ident())

    def __exit__(self, *_: object) -> None:
        with self._changed:
            self._inside.remove(threading.get_ident())
            self._changed.notify_all()

    def note_thread_exit(self) -> None:
        """OpenSSL also takes locks to clean up after a thread, once its Python code has ended."""
        with self._changed:
            self._forget_exited()
            self._exiting[threading.get_native_id()] = time.monotonic() + _EXIT_SECONDS

    def close(self) -> None:
        self._changed.acquire()
        self._changed.wait_for(lambda: set(self._inside) <= {threading.get_ident()})
        self._exiting.pop(threading.get_native_id(), None)
        self._forget_exited()
        while self._exiting:
            time.sleep(0.0002)
            self._forget_exited()

    def open(self) -> None:
        self._changed.release()

    def _forget_exited(self) -> None:
        self._exiting = {
            thread: until
            for thread, until in self._exiting.items()
            if time.monotonic() < until and os.path.exists(f"/proc/self/task/{thread}")
        }


no_fork = _ForkBarrier()
os.register_at_fork(
    before=no_fork.close, after_in_parent=no_fork.open, after_in_child=no_fork.reset
)
