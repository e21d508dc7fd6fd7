"""Judges a failure that ends a worker which has finished no job.

A supervisor starts a broken machine again and again, and no process sees a streak. So all such
failures between two of the campaign's successes are one streak, which only the jobs' marks keep.
"""

from __future__ import annotations

from typing import NamedTuple

from .._requests.operations import Counts

# The last part of such a mark counts the workers whose turns are still to come.
_FIRST_STREAK, _PART = 3 << 61, 1 << 20
# This is above the pauses that supervisors make between two starts.
_LONGEST_DELAY_SECONDS = 600


def streak_of(marked: int) -> int:
    """Return the streak that a mark names."""
    return marked if marked < _FIRST_STREAK else marked - marked % _PART


class Fatal(NamedTuple):
    # The streak that last passed the job over, or 0.
    streak: int
    # The time since then.
    mark_age: float
    # The tries that the job has lost.
    failures: int
    # The age of the job's claim after the counts.
    held_seconds: float
    # How many of the campaign's jobs are finished.
    finished: int

    def judge(self, counts: Counts, held: int, waiters: int, oldest_run: float) -> int:
        """Return the streak to pass the job over with, or 0 if no other worker may yet do it."""
        unfinished = counts.waiting + counts.claimed + counts.parked
        streak = _FIRST_STREAK + (self.finished % _PART * _PART + unfinished % _PART) * _PART
        others_hold = counts.claimed > held
        if not (others_hold or waiters):
            return 0
        if streak_of(self.streak) != streak:
            # Waiting workers are served in order, so a healthy one may be the last of them.
            return streak + min(waiters, _PART - 1)
        if self.streak != streak:
            return self.streak - 1
        outlasts_this = others_hold and oldest_run > 2 * self.held_seconds
        may_wait = outlasts_this and self.failures <= 1  # rule 2 takes one on any machine
        return streak if may_wait else 0

    def delay_seconds(self, streak: int) -> float:
        """Return how long to set aside an urgent job, which the next worker would get first."""
        if self.streak != streak:
            return 0
        return min(2 * max(self.mark_age, 0), _LONGEST_DELAY_SECONDS)
