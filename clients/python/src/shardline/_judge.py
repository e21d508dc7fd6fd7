"""Decides what a loop's failures cost, by putting the cluster's counts to `Health`."""

from __future__ import annotations

import time
from collections.abc import Callable

from . import _blame, _survey, _wire
from ._call import Steps
from ._campaign import COUNT_SECONDS, Campaign
from ._claims import Claimed
from ._health import Doubt, Failure, Health, Verdict
from .errors import WorkerFailing

_FIRST_BACK_OFF_MILLIS, _LONGEST_BACK_OFF_MILLIS = 200, 2000


class Judge:
    def __init__(self, campaign: Campaign, jobs_at_once: int = 1) -> None:
        # The worker must end with `failing`, unless a job that is still running finishes.
        self.must_stop = False
        self._health = Health(jobs_at_once)
        self._campaign = campaign
        self._tries = campaign.options.terms.get("tries", _wire.DEFAULT_TRIES)
        self._last_reason = ""

    @property
    def has_streak(self) -> bool:
        return bool(self._health.streak)

    def note_finish(self, job: Claimed, seconds: float) -> None:
        identity = self._health.remembers_failures and job.identity
        self._health.note_finish(time.monotonic() - seconds, seconds, identity)
        self.must_stop = False

    def note_failure(self, job: Claimed, seconds: float, reason: str) -> Doubt | None:
        """Return None if the failure costs a try, and otherwise a doubt for `weigh`."""
        self._last_reason = reason
        is_last_try = job.failures + 1 >= self._tries
        is_new, started_at = job.failures == 0, time.monotonic() - seconds
        failure = Failure(job.identity, seconds, is_new, is_last_try, job.priority > 0, started_at)
        return self._health.note_failure(failure)

    def weigh(self, doubt: Doubt, count_held: Callable[[], int]) -> Steps[tuple[Verdict, float]]:
        """While the job is still held, return what its failure costs and how long to pause."""
        options, held_before = self._campaign.options, count_held()
        counts = yield from self._campaign.count()
        held = max(1, held_before, count_held())
        held += 0 if counts is None else counts.delayed  # no other worker holds those either
        others_wait = False
        if counts is not None and counts.waiting == 0 and counts.claimed <= held:
            others_wait = yield from _survey.has_waiters(
                options.space, options.pattern, COUNT_SECONDS
            )
        verdict = self._health.judge(doubt, counts, held, others_wait, time.monotonic())
        self.must_stop |= verdict is Verdict.STOP
        return verdict, self._health.pause_seconds(doubt, counts)

    def back_off_millis(self, job: Claimed) -> int:
        """Return how long to delay a job that is being failed. Cluster version 1 ignores it."""
        if job.failures + 1 >= self._tries:
            return 0
        delay = min(_FIRST_BACK_OFF_MILLIS << min(job.failures, 16), _LONGEST_BACK_OFF_MILLIS)
        self._campaign.expect_job_in(delay / 1000)
        return max(delay, self.aside_millis(job))

    def with_report(self, job: Claimed, reason: str) -> str:
        """Return the error to store for a job that is being failed."""
        report = self._health.report if job.failures + 1 >= self._tries else ""
        return _blame.clip(reason, _wire.MAX_ERROR_BYTES - len(report)) + report

    def set_aside(self, job: Claimed) -> int:
        """Return the delay of an urgent job whose slot is doubted."""
        self._health.set_aside(job.identity)
        return self.aside_millis(job)

    def aside_millis(self, job: Claimed) -> int:
        """Return how long a failed job must be delayed, so as not to block lower priorities."""
        delay = self._health.delay_seconds(job.identity) if job.priority else 0
        self._campaign.expect_job_in(delay)
        return round(1000 * delay)

    def check_end(self) -> Steps[None]:
        """Raise if the loop may not end as done."""
        counts = yield from self._campaign.check_end()
        is_disproved = counts is not None and self._health.is_disproved(sum(counts))
        errors = (yield from self._campaign.parked_errors()) if self._health.needs_reports else []
        if is_disproved or self._health.has_ended_failing(errors):
            raise self.failing()

    def failing(self) -> WorkerFailing:
        return WorkerFailing(
            f"this worker failed {len(self._health.streak)} different jobs in a row, so its "
            f"machine or program may be broken; the last failure was {self._last_reason}"
        )
