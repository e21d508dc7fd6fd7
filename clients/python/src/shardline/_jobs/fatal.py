"""Judges a failure that ends a worker which has finished no job.

A supervisor starts a broken machine again and again, and no process sees a streak. So all such
failures between two of the campaign's successes are one streak, which only the jobs' marks keep.
"""

from __future__ import annotations

from typing import NamedTuple

from .._requests.operations import Counts

_HALF = 1 << 30
# This is above the pauses that supervisors make between two starts.
_LONGEST_DELAY_SECONDS = 600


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

    def judge(self, counts: Counts, held: int, others_wait: bool, oldest_run: float) -> int:
        """Return the streak to pass the job over with, or 0 if no other worker may yet do it."""
        unfinished = counts.waiting + counts.claimed + counts.parked
        streak = (3 << 61) + self.finished % _HALF * _HALF + unfinished % _HALF  # as in Go
        others_hold = counts.claimed > held
        is_alone = not (others_hold or others_wait)
        outlasts_this = others_hold and oldest_run > 2 * self.held_seconds
        may_wait = outlasts_this and self.failures <= 1  # rule 2 takes one on any machine
        return 0 if is_alone or (self.streak == streak and not may_wait) else streak

    def delay_seconds(self, streak: int) -> float:
        """Return how long to set aside an urgent job, which the next worker would get first."""
        if self.streak != streak:
            return 0
        return min(2 * max(self.mark_age, 0), _LONGEST_DELAY_SECONDS)
