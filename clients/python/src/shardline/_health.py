"""Tells a bad job from a broken machine, by the numbered rules of docs/concepts.md.

It sends nothing and reads no clock, so any kind of loop can use it.
"""

from __future__ import annotations

import enum
import math
from collections.abc import Hashable
from typing import NamedTuple

from ._operations import Counts

# A worker is believed until it has failed this many new jobs in a row.
_TRUSTED_FAILURES = 3
# It is broken once others have finished this many of the jobs that it failed.
_DISPROOFS = 8
_FIRST_ALLOWANCE, _BASE_ALLOWANCE, _ALLOWANCE_PER_RUN = 7, 100, 10
_MOST_PASSED_OVER = 1000
_FIRST_STALL_SECONDS, _STALL_SECONDS = 60.0, 5.0
_PAUSE_SECONDS, _REPEAT_PAUSE_SECONDS = 0.025, 1.0


class Verdict(enum.Enum):
    """What a failure costs."""

    CHARGE = "a try"
    PASS_OVER = "nothing: the job goes back, and the worker pauses"
    STOP = "nothing: the job goes back, and the worker stops"


class Failure(NamedTuple):
    """One failed run of a job."""

    job: Hashable
    seconds: float
    is_new: bool
    is_last_try: bool


class Health:
    """One worker's record. Its streak is the jobs that it has failed since it last finished one."""

    def __init__(self) -> None:
        self._runs = 0
        self._runs_at_last_finish = 0
        self._longest_run = 0.0
        self._end_streak()

    def _end_streak(self) -> None:
        self.streak: set[Hashable] = set()
        self._new_jobs = 0
        self._failures_in_a_row = 0
        self._unfinished = math.inf
        self._fell_at = 0.0
        self._repeated = False

    def note_finish(self, seconds: float) -> None:
        self._note_run(seconds)
        self._runs_at_last_finish = self._runs
        if self.streak:
            self._end_streak()

    def note_failure(self, failure: Failure) -> bool:
        """Return whether rule 1 or 2 charges the job. Otherwise `judge` decides."""
        self._note_run(failure.seconds)
        trusted = self._new_jobs < _TRUSTED_FAILURES
        self._repeated = failure.job in self.streak
        self.streak.add(failure.job)
        self._failures_in_a_row += 1
        charged = trusted and (self._has_finished or (failure.is_new and not failure.is_last_try))
        # Equal tuples are different jobs if each was new and cost a try.
        self._new_jobs += failure.is_new and (charged or not self._repeated)
        return charged

    def judge(self, counts: Counts | None, held: int, others_wait: bool, now: float) -> Verdict:
        """Apply rules 3 to 7 to the last failure.

        counts were taken while this worker held `held` jobs, and are None if that failed.
        """
        if counts is not None:
            if self.is_disproved(sum(counts) + held - 1):  # its other jobs may have just finished
                return Verdict.STOP
            self._note_progress(sum(counts), now)
            # Waiting workers are served in order, so they have had their turn at a repeated job.
            alone = counts.claimed <= held and (self._repeated or not others_wait)
            stalled = alone or now - self._fell_at >= self._stall_seconds
            left = counts.waiting + counts.claimed
            if stalled and left <= self._allowance:
                return Verdict.CHARGE
            if stalled and self._repeated and self._failures_in_a_row >= left:
                return Verdict.STOP
        if len(self.streak) >= self._allowance + _MOST_PASSED_OVER:
            return Verdict.STOP
        return Verdict.PASS_OVER

    def is_disproved(self, unfinished: int) -> bool:
        """Rule 3: other workers have finished jobs that this one failed."""
        return len(self.streak) >= unfinished + _DISPROOFS

    def pause_seconds(self, jobs_at_once: int) -> float:
        return _REPEAT_PAUSE_SECONDS if self._repeated else _PAUSE_SECONDS * jobs_at_once

    def _note_run(self, seconds: float) -> None:
        self._runs += 1
        self._longest_run = max(self._longest_run, seconds)

    def _note_progress(self, unfinished: int, now: float) -> None:
        if unfinished < self._unfinished:
            self._fell_at = now
        self._unfinished = unfinished

    @property
    def _has_finished(self) -> bool:
        return self._runs_at_last_finish > 0

    @property
    def _stall_seconds(self) -> float:
        least = _STALL_SECONDS if self._has_finished else _FIRST_STALL_SECONDS
        return max(least, 2 * self._longest_run)

    @property
    def _allowance(self) -> int:
        if not self._has_finished:
            return _FIRST_ALLOWANCE
        return _BASE_ALLOWANCE + _ALLOWANCE_PER_RUN * self._runs_at_last_finish
