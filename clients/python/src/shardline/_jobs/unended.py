"""Keeps a `jobs` loop from holding a claim that nobody will end."""

from __future__ import annotations

import os
import sys
import weakref
from collections.abc import Callable
from types import CodeType, FrameType

from .._transport import wire
from . import callers
from .claims import BaseJob
from .process_jobs import neighbours


def _caller() -> FrameType | None:
    """Return the frame that runs the generator whose call of a method below has called this."""
    return sys._getframe(2).f_back


def _is_passed_on(job: BaseJob | None) -> bool:
    return job is not None and job._may_end_elsewhere


def _before_fork() -> None:
    """A fork passes on every job, except those that only a waiting `for` has at that moment."""
    with neighbours.lock:
        for watched, is_let_go in neighbours.left_behind.copy().values():
            if not _is_passed_on(watched()) and is_let_go() and (job := watched()):
                job._forks_before += 1
                del job


os.register_at_fork(before=_before_fork)  # it runs before the client's, which counts the fork


class HandOver:
    """Follows the job that a loop gave last, without keeping it alive."""

    def __init__(self) -> None:
        self.job: Callable[[], BaseJob | None] = lambda: None
        # The caller's frames, while the loop looks for its next job.
        self._frames: list[FrameType] = []

    def give(self, job: BaseJob) -> None:
        self._frames.clear()
        self.job = neighbours.given[id(job)] = weakref.ref(job)

    def note_return(self) -> None:
        """The loop is asked for another job. If its last was skipped, that will fail.

        It would once it was dropped, but a `for` variable keeps it until another job comes.
        For the same reason, one that was passed on would still count as running here.
        """
        job = self.job()
        if job is None or job._ended or job._client is None:
            return
        watched = weakref.ref(job)
        frames = self._frames = callers.consumers(_caller())

        def is_let_go() -> bool:
            return callers.is_only_in_loop_variables(watched, frames.copy())

        def fate() -> int | None:
            with neighbours.lock:
                # Another thread may have passed it on since the loop came back.
                return wire.FAIL if is_let_go() and not _is_passed_on(watched()) else None

        neighbours.left_behind[id(job)] = watched, is_let_go
        if not _is_passed_on(job):
            claimed = job._claimed
            job._client.note_dropped(claimed.claim, claimed.lease, repr(job.tuple), fate)

    def end(self) -> None:
        self._frames.clear()

    def cut_short(self, methods: list[CodeType]) -> list[wire.ClaimID]:
        """Return the last job's claim if Ctrl-C came just as one of these methods began."""
        if (job := self._unended()) is None or (caller := _caller()) is None:
            return []
        watched, claim = weakref.ref(job), job._claimed.claim
        del job
        return [claim] if callers.was_interrupted_in(watched, methods, caller) else []

    def _unended(self) -> BaseJob | None:
        job = self.job()
        return None if job is None or job._ended or _is_passed_on(job) else job
