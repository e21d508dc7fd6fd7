"""Judges a failure that ends a worker which has finished no job.

A supervisor starts a broken machine again and again, and no process sees a streak. So all such
failures between two of the campaign's successes are one streak, which only the jobs' marks keep.
"""

from __future__ import annotations

from typing import NamedTuple

from .._requests.operations import Counts

_HALF = 1 << 30


class Fatal(NamedTuple):
    # The streak that last passed the job over, or 0.
    streak: int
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
        return 0 if is_alone or (self.streak == streak and not outlasts_this) else streak
