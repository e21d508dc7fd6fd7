"""Finds a broken pool behind a `jobs` loop, which never hears how the jobs that it passes on end.

Such a pool hands every job back at no cost, and the loop would claim them again for ever.
"""

from __future__ import annotations

import time
from collections import Counter

from .._transport.call import Steps
from . import survey
from .campaign import COUNT_SECONDS, Campaign
from .claims import Claimed

# This outlasts the wait of the pool's processes, after which they would park bad jobs.
STALL_SECONDS = 75.0
_REMEMBERED_JOBS = 1_000_000


class Comebacks:
    def __init__(self, campaign: Campaign) -> None:
        self._campaign = campaign
        # How often each job has been granted with the same count of failures.
        self._grants: Counter[int] = Counter()
        self._came_back = 0
        self._ended: int | None = None
        self._look_at = 0.0

    def note_grant(self, job: Claimed) -> Steps[bool]:
        """Return whether every job that is left has come back, while none has ended for long."""
        key = _key(job)
        self._grants[key] += 1
        self._came_back += self._grants[key] == 2
        if len(self._grants) > _REMEMBERED_JOBS:
            self._forget()
        if self._grants[key] < 2 or time.monotonic() < self._look_at:
            return False
        options, ended_before = self._campaign.options, self._ended
        self._ended = yield from survey.count_ended(options.space, options.pattern, COUNT_SECONDS)
        self._look_at = time.monotonic() + STALL_SECONDS
        if self._ended is None or self._ended != ended_before:
            self._forget()
            return False
        counts = yield from self._campaign.count()
        return counts is not None and self._came_back >= counts.waiting + counts.claimed

    def note_own_end(self, job: Claimed) -> None:
        """A job that ends in the loop's own process is for `Health` to judge."""
        if self._grants:
            self._grants.pop(_key(job), None)

    def _forget(self) -> None:
        self._grants, self._came_back = Counter(dict.fromkeys(self._grants, 1)), 0
        if len(self._grants) > _REMEMBERED_JOBS:
            self._grants.clear()


def _key(job: Claimed) -> int:
    return hash((job.identity, job.failures))
