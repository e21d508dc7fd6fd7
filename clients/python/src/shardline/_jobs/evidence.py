"""What a worker knows about the jobs that have failed.

The only evidence against a job is that it failed, and that a worker then started another and
finished it. Whoever first fails a job answers for it until it has such evidence. A job that is
passed over stays new, so it carries the streak that did that, and the time.
"""

from __future__ import annotations

import math
import secrets
from collections.abc import Hashable
from dataclasses import dataclass
from typing import NamedTuple

# The difference in length between two runs that means nothing.
_JITTER_SECONDS = 0.01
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
    # The run was stopped for taking too long.
    timed_out: bool = False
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
    is_answered_for: bool = False
    # There is evidence against it, or another worker answers for it. That outlasts passing it over.
    is_excused: bool = False
    # How many parked jobs the campaign may end with, by a count at this job's failure.
    most_parked: float = math.inf
    # The same, but it counts only while the worker answers for several jobs.
    most_parked_if_doubted: float = math.inf
    is_parked: bool = False
    # The worker parked it when it was new here, or for want of another job to try.
    is_guessed: bool = False


class Evidence:
    def __init__(self) -> None:
        # The jobs that failed before the worker started and finished another, and the others.
        self.known: dict[Hashable, _Known] = {}
        self.strangers: dict[Hashable, _Stranger] = {}
        # How many jobs have finished, the time that they took, and the latest start and end.
        self.finished = 0
        self._worked_seconds = 0.0
        self._last_start = self.last_end = -math.inf
        # The streaks that passed over a job which this worker has finished. They were faults of
        # a machine, and so say nothing about their other jobs.
        self._refuted: set[int] = set()
        # The jobs that the worker parked on a guess before it succeeded again, each with its
        # streak. It answers for one whose streak is refuted, or is 0.
        self._guesses: dict[Hashable, int] = {}

    def note_success(
        self, started_at: float, seconds: float, job: Hashable, streak: int, failures: int
    ) -> None:
        had_finished = self.finished > 0
        self.finished += 1
        self._worked_seconds += seconds
        self._last_start = max(self._last_start, started_at)
        self.last_end = max(self.last_end, started_at + seconds)
        if not (streak or self.known or self.strangers):
            return
        if len(self.known) + len(self._refuted) + len(self._guesses) > _MOST_KNOWN_JOBS:
            self.known.clear()
            self._refuted.clear()
            self._guesses.clear()
        self._refute(streak)
        for own in self.known.pop(job, None), self.strangers.pop(job, None):
            self._refute(own.streak if own else 0)
        for failed, other in list(self.strangers.items()):
            if other.started_at > started_at:  # this job may have got its licence in time
                continue
            del self.strangers[failed]
            if other.is_guessed:
                # If this job had failed too, a fault has come and gone, and may have parked that.
                self._guesses[failed] = 0 if had_finished and (failures or streak) else other.streak
            elif not other.is_parked and other.streak not in self._refuted:
                self.known[failed] = _Known(other.streak)

    def _refute(self, streak: int) -> None:
        if streak and streak not in self._refuted:
            self._refuted.add(streak)
            self.known = {job: each for job, each in self.known.items() if each.streak != streak}

    def note_failure(self, failure: Failure) -> bool:
        """Return whether the job is known."""
        if failure.job in self.known:
            return True
        streak = failure.streak
        is_marked = streak != 0 and streak not in self._refuted
        if is_marked and failure.passed_over_at <= self._last_start:
            self.known[failure.job] = _Known(streak)
            return True
        # A later job may have finished first. But a fault also ends the jobs under way, so
        # successes must not be outnumbered.
        is_overtaken = self._last_start > failure.started_at and (
            len(self.strangers) < self.finished or self.has_lingered(failure)
        )
        job = self.strangers.setdefault(failure.job, _Stranger(failure.started_at))
        was_excused = job.is_excused and job.streak != 0
        job.is_excused = not job.is_answered_for and (is_overtaken or is_marked or was_excused)
        job.is_answered_for |= failure.is_new and not job.is_excused
        return False

    def has_lingered(self, failure: Failure) -> bool:
        """Whether a failed run took clearly longer than the worker's jobs do.

        Such runs outlast the others, so it is no wonder if a healthy campaign ends with many, and
        nothing is finished after one.
        """
        usual = self._worked_seconds / self.finished if self.finished else math.inf
        return failure.timed_out or failure.seconds > 1.5 * usual + _JITTER_SECONDS

    def note_passed_over(self, job: Hashable, streak: int) -> int:
        """Return the streak to mark the job with, or 0 for a known job, which keeps its mark."""
        if job not in self.strangers:
            return 0
        self.strangers[job].streak = streak
        return streak

    def note_parked(self, job: Hashable, streak: int, is_last_resort: bool) -> None:
        """It is a last resort if the worker has found no other job to try."""
        self.known.pop(job, None)
        if stranger := self.strangers.get(job):
            stranger.streak, stranger.is_parked = streak, True
            stranger.is_guessed = stranger.is_answered_for or is_last_resort

    def answered_for(self) -> set[Hashable]:
        """Return the jobs that may have failed only because this worker is broken."""
        jobs = {job for job, stranger in self.strangers.items() if stranger.is_answered_for}
        return jobs | self.parked_in_faults()

    def parked_in_faults(self) -> set[Hashable]:
        return {job for job, by in self._guesses.items() if not by or by in self._refuted}
