"""The loops and jobs of this process, which all die together if one job kills it."""

from __future__ import annotations

import os
import threading
from collections.abc import Callable, Iterator
from itertools import islice
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from .claims import BaseJob

_MOST_INQUIRIES = 256


class Neighbours:
    """Lets a suspect run alone. It keeps no job or loop alive, so each must leave.

    A runner is the thread or task that has a job. Nobody waits for a job of their own runner,
    which could not end meanwhile.
    """

    def __init__(self) -> None:
        self.forget_all()

    def forget_all(self) -> None:
        # Whoever looks at a job that was left behind holds this. That counts the job's
        # references, and would take those of another thread's look for the program's.
        self.lock = threading.RLock()
        self.loops: set[int] = set()
        # The runner and the loop of each job that has started.
        self._running: dict[int, tuple[int, int]] = {}
        # The runner of each suspect that waits or runs, oldest first.
        self._suspects: dict[int, int] = {}
        # Each job whose loop has moved on, held weakly, and whether the program has let it go.
        self.left_behind: dict[int, tuple[Callable[[], BaseJob | None], Callable[[], bool]]] = {}
        # A weak reference to each job that its loop has given to the program.
        self.given: dict[int, Callable[[], BaseJob | None]] = {}

    def is_crowded(self, ending: int) -> bool:
        """Return whether a new claim may run beside another job, once `ending` jobs have ended."""
        return len(self.loops) > 1 or len(self._running) > ending

    def try_start(
        self, job: int, runner: int, loop: int, is_suspect: bool, regardless: bool
    ) -> bool:
        """Start job unless it must wait for a suspect, or is one and must wait for the others."""
        with self.lock:
            if is_suspect:
                self._suspects[job] = runner
            if self._suspects and not regardless and any(self._in_the_way(job, runner)):
                return False
            self._running[job] = runner, loop
            return True

    def move(self, job: int, runner: int) -> None:
        """Note that another thread or task has taken the job over."""
        with self.lock:
            if job in self._running:
                self._running[job] = runner, self._running[job][1]
            if job in self._suspects:
                self._suspects[job] = runner

    def leave(self, job: int) -> bool:
        """Return whether the job had been running. A finalizer may call it at any point."""
        self._suspects.pop(job, None)
        self.left_behind.pop(job, None)
        self.given.pop(job, None)
        return self._running.pop(job, None) is not None

    def forget_passed_jobs(self) -> None:
        """Such a job ends elsewhere, so it leaves when it is freed, which a `for` can put off."""
        with self.lock:
            for job, (watched, is_let_go) in self.left_behind.copy().items():
                if getattr(watched(), "_may_end_elsewhere", False) and is_let_go():
                    self.leave(job)

    def inquire_about_obstacles(self, job: int, runner: int) -> None:
        """A job in the way may have ended in another process, whoever still refers to it here."""
        with self.lock:
            for other in islice(self._in_the_way(job, runner), _MOST_INQUIRIES):
                if (watched := self.given.get(other)) and (obstacle := watched()):
                    obstacle._leave_if_ended_elsewhere()
                    del obstacle

    def count_running(self, loop: int) -> int:
        return sum(its_loop == loop for _, its_loop in self._running.copy().values())

    def _in_the_way(self, job: int, runner: int) -> Iterator[int]:
        for suspect, its_runner in self._suspects.copy().items():
            if suspect == job:
                running = self._running.copy().items()
                yield from (other for other, (its_runner, _) in running if its_runner != runner)
                return
            if its_runner != runner:
                yield suspect


neighbours = Neighbours()
os.register_at_fork(after_in_child=neighbours.forget_all)
