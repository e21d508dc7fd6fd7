"""What a worker knows about the jobs that have failed.

The only evidence against a job is that it failed, and that a worker then started another and
finished it. A job that is passed over stays new, so it carries the streak that did that, and the
time.
"""

from __future__ import annotations

import math
import secrets
from collections.abc import Hashable
from dataclasses import dataclass
from typing import NamedTuple

from .fatal import streak_of

_MOST_KNOWN_JOBS = 100_000


class Failure(NamedTuple):
    """One failed run of a job."""

    job: Hashable
    seconds: float
    is_new: bool
    is_last_try: bool
    # The job has a priority, so it comes back ahead of other jobs.
    is_urgent: bool
    started_at: float
    # The streak that last passed the job over, or 0, and when that was.
    streak: int = 0
    passed_over_at: float = 0


def new_streak_id() -> int:
    return 1 + secrets.randbits(62)


@dataclass
class _Known:
    # It passed the job over, or is 0.
    streak: int
    # The last for which the job was set aside.
    delay_seconds: float = 0


@dataclass
class _Stranger:
    started_at: float
    streak: int = 0
    is_parked: bool = False


class Evidence:
    def __init__(self) -> None:
        # The jobs that failed before the worker started and finished another, and the others.
        self.known: dict[Hashable, _Known] = {}
        self.strangers: dict[Hashable, _Stranger] = {}
        # The latest start of a job that has finished.
        self._last_start = -math.inf
        # The streaks that passed over a job which this worker has finished. They were faults of
        # a machine, and so say nothing about their other jobs.
        self._refuted: set[int] = set()

    def note_success(self, started_at: float, seconds: float, job: Hashable, streak: int) -> None:
        self._last_start = max(self._last_start, started_at)
        if not (streak or self.known or self.strangers):
            return
        if len(self.known) + len(self._refuted) > _MOST_KNOWN_JOBS:
            self.known.clear()
            self._refuted.clear()
        self._refute(streak_of(streak))
        for own in self.known.pop(job, None), self.strangers.pop(job, None):
            self._refute(own.streak if own else 0)
        for failed, other in list(self.strangers.items()):
            if other.started_at > started_at:  # this job may have got its licence in time
                continue
            del self.strangers[failed]
            if not other.is_parked and other.streak not in self._refuted:
                self.known[failed] = _Known(other.streak)

    def _refute(self, streak: int) -> None:
        if streak and streak not in self._refuted:
            self._refuted.add(streak)
            self.known = {job: each for job, each in self.known.items() if each.streak != streak}

    def note_failure(self, failure: Failure) -> bool:
        """Return whether the job is known."""
        if failure.job in self.known:
            return True
        streak = streak_of(failure.streak)
        is_marked = streak != 0 and streak not in self._refuted
        if is_marked and failure.passed_over_at <= self._last_start:
            self.known[failure.job] = _Known(streak)
            return True
        self.strangers.setdefault(failure.job, _Stranger(failure.started_at))
        return False

    def note_passed_over(self, job: Hashable, streak: int) -> int:
        """Return the streak to mark the job with, or 0 for a known job, which keeps its mark."""
        if job not in self.strangers:
            return 0
        self.strangers[job].streak = streak
        return streak

    def note_parked(self, job: Hashable, streak: int) -> None:
        """Note that a job has failed its last try, in a streak."""
        self.known.pop(job, None)
        if stranger := self.strangers.get(job):
            stranger.streak, stranger.is_parked = streak, True
