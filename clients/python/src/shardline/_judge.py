"""Decides what a loop's failures cost, by putting the cluster's counts to `Health`."""

from __future__ import annotations

import time
from collections.abc import Callable

from . import _survey, _wire
from ._call import Steps
from ._campaign import COUNT_SECONDS, Campaign
from ._claims import Claimed
from ._health import Failure, Health, Verdict
from .errors import WorkerFailing


class Judge:
    def __init__(self, campaign: Campaign) -> None:
        self.health = Health()
        # The worker must end with `failing`, unless a job that is still running finishes.
        self.must_stop = False
        self._campaign = campaign
        self._last_reason = ""

    def note_finish(self, seconds: float) -> None:
        self.health.note_finish(seconds)
        self.must_stop = False

    def judge(
        self,
        job: Claimed,
        seconds: float,
        reason: str,
        count_held: Callable[[], int],
        may_end_loop: bool = False,
    ) -> Steps[Verdict]:
        """Decide what a failure costs, while the job is still held.

        A program that exits at its first failure never has a streak, so that one is always
        charged. Otherwise a bad job would stop such workers for ever.
        """
        options = self._campaign.options
        is_last_try = job.failures + 1 >= options.terms.get("tries", _wire.DEFAULT_TRIES)
        is_first = not self.health.streak
        self._last_reason = reason
        failure = Failure(hash(repr(job.fields)), seconds, job.failures == 0, is_last_try)
        charged = self.health.note_failure(failure)
        if charged or (is_first and may_end_loop):
            return Verdict.CHARGE
        held_before = count_held()
        counts = yield from self._campaign.count()
        held = max(1, held_before, count_held())
        others_wait = False
        if counts is not None and counts.waiting == 0 and counts.claimed <= held:
            others_wait = yield from _survey.has_waiters(
                options.space, options.pattern, COUNT_SECONDS
            )
        verdict = self.health.judge(counts, held, others_wait, time.monotonic())
        self.must_stop |= verdict is Verdict.STOP
        return verdict

    def check_end(self) -> Steps[None]:
        """Raise if the loop may not end as done."""
        counts = yield from self._campaign.check_end()
        if counts is not None and self.health.is_disproved(sum(counts)):
            raise self.failing()

    def failing(self) -> WorkerFailing:
        return WorkerFailing(
            f"this worker failed {len(self.health.streak)} different jobs in a row, so its "
            f"machine or program may be broken; the last failure was {self._last_reason:.1000}"
        )
