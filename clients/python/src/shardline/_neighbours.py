"""The loops and jobs of this process, which all die together if one job kills it."""

from __future__ import annotations

import os
import threading
import weakref
from typing import Protocol


class Neighbour(Protocol):
    """A job that a loop has claimed."""

    # The thread or task that has the job.
    _runner: int

    @property
    def _loop(self) -> object: ...

    @property
    def _is_suspect(self) -> bool: ...


class Neighbours:
    """Lets a suspect run alone. A loop or job that is dropped leaves by itself.

    Nobody waits for a job of their own thread or task, which could not end meanwhile.
    """

    def __init__(self) -> None:
        self.forget_all()

    def forget_all(self) -> None:
        self._lock = threading.RLock()
        self.loops: weakref.WeakSet[object] = weakref.WeakSet()
        self._running: weakref.WeakSet[Neighbour] = weakref.WeakSet()
        # The suspects that wait or run, oldest first.
        self._suspects: weakref.WeakKeyDictionary[Neighbour, None] = weakref.WeakKeyDictionary()

    def is_crowded(self, ending: int = 0) -> bool:
        """Return whether a new claim may run beside another job, once `ending` jobs have ended."""
        return len(self.loops) > 1 or len(self._running) > ending

    def try_start(self, job: Neighbour, regardless: bool = False) -> bool:
        """Start job unless it must wait for a suspect, or is one and must wait for the others."""
        with self._lock:
            if job._is_suspect:
                self._suspects[job] = None
            if self._suspects and not regardless and self._must_wait(job):
                return False
            self._running.add(job)
            return True

    def leave(self, job: Neighbour) -> bool:
        """Return whether the job had been running."""
        with self._lock:
            was_running = job in self._running
            if was_running:
                self._running.remove(job)
            if job._is_suspect:
                self._suspects.pop(job, None)
            return was_running

    def running(self) -> list[Neighbour]:
        with self._lock:
            return list(self._running)

    def _must_wait(self, job: Neighbour) -> bool:
        ahead = list(self._suspects)
        if job._is_suspect:
            ahead[ahead.index(job) :] = self._running
        return any(other._runner != job._runner for other in ahead)


neighbours = Neighbours()
os.register_at_fork(after_in_child=neighbours.forget_all)
