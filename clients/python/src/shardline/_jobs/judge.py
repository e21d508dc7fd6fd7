"""Decides what a loop's failures cost, by putting the cluster's counts to `Health`."""

from __future__ import annotations

import time
from collections.abc import Callable
from contextlib import suppress

from .._requests.operations import Counts
from .._transport import wire
from .._transport.call import Steps
from .._transport.wire import ClaimID
from ..errors import ShardlineError, WorkerFailing
from . import survey
from .campaign import COUNT_SECONDS, Campaign
from .claims import Claimed
from .evidence import Failure
from .fatal import Fatal
from .health import Doubt, Health, Verdict

_FIRST_BACK_OFF_MILLIS, _LONGEST_BACK_OFF_MILLIS = 200, 2000


class Judge:
    def __init__(self, campaign: Campaign, processes: int | None = None) -> None:
        """A `jobs` loop has no processes, and cannot tell how many jobs run at once."""
        # The worker must end with `failing`, unless a job that is still running finishes.
        self.must_stop = False
        self._health = Health(processes or 1)
        self._campaign = campaign
        self._tries = campaign.options.terms.get("tries", wire.DEFAULT_TRIES)
        self._last_reason = ""
        # The streak and delay with which `weigh_fatal` passes a job over, until that is done.
        self._fatal_streaks: dict[ClaimID, int] = {}
        self._fatal_delays: dict[ClaimID, float] = {}

    @property
    def has_streak(self) -> bool:
        return bool(self._health.streak)

    def note_finish(self, job: Claimed, started_at: float, seconds: float) -> None:
        identity = self._health.remembers_failures and job.identity
        self._health.note_finish(started_at, seconds, identity, job.streak)
        self.must_stop = False

    def describe(self, job: Claimed, started_at: float, seconds: float, reason: str) -> Failure:
        """Keep a failure's reason for the loop's error, and describe the failure for its record."""
        self._last_reason = reason
        return Failure(
            job.identity,
            seconds,
            is_new=job.failures == 0,
            is_last_try=job.failures + 1 >= self._tries,
            is_urgent=job.priority > 0,
            started_at=started_at,
            streak=job.streak,
            passed_over_at=job.passed_over_at,
        )

    def note_failure(self, failure: Failure) -> Doubt | None:
        """Return None if the failure costs a try, and otherwise a doubt for `weigh`."""
        return self._health.note_failure(failure)

    def note_failure_of_slot(self, failure: Failure) -> None:
        """Note a failure that costs nothing, because its slot is doubted."""
        self._health.evidence.note_failure(failure)
        if failure.is_urgent:
            self._health.set_aside(failure.job)

    def pass_over(self, job: Claimed, slot_streak: int = 0) -> int:
        """Return the streak with which to release a failed job."""
        streak = slot_streak or self._fatal_streaks.pop(job.claim, self._health.streak_id)
        return self._health.evidence.note_passed_over(job.identity, streak)

    def weigh(self, doubt: Doubt, count_held: Callable[[], int]) -> Steps[tuple[Verdict, float]]:
        """While the job is still held, return what its failure costs and how long to pause."""
        options, held_before = self._campaign.options, count_held()
        counts = yield from self._campaign.count()
        held = max(1, held_before, count_held())
        held += 0 if counts is None else counts.delayed  # no other worker holds those either
        others_wait = False
        if counts is not None and counts.waiting == 0 and counts.claimed <= held:
            waiters = yield from survey.count_waiters(options.space, options.pattern, COUNT_SECONDS)
            others_wait = waiters > 0
        yield from self._excuse_removed(counts)
        now, oldest_run = time.monotonic(), 0.0
        if counts is not None and self._health.needs_oldest_run(counts, held, now):
            try:
                oldest_run = yield from survey.oldest_run(
                    options.space, options.pattern, COUNT_SECONDS
                )
            except ShardlineError:
                counts = None
        verdict = self._health.judge(doubt, counts, held, others_wait, now, oldest_run)
        self.must_stop |= verdict is Verdict.STOP
        return verdict, self._health.pause_seconds(doubt, counts)

    def weigh_fatal(
        self, job: Claimed, started_at: float, count_held: Callable[[], int]
    ) -> Steps[Verdict]:
        """Return what a failure costs that may end the worker before it can have a streak."""
        if self._health.has_finished:
            return Verdict.CHARGE
        where = self._campaign.options.space, self._campaign.options.pattern, COUNT_SECONDS
        counts = yield from self._campaign.count()
        if counts is None:
            return Verdict.PASS_OVER
        held, waiters, oldest_run = max(1, count_held()) + counts.delayed, 0, 0.0
        if counts.claimed > held:
            try:
                oldest_run = yield from survey.oldest_run(*where)
            except ShardlineError:
                return Verdict.PASS_OVER
        if counts.waiting == 0:
            waiters = yield from survey.count_waiters(*where)
        finished = yield from survey.count_finished(*where)
        now = time.monotonic()
        mark_age = now - job.passed_over_at
        fatal = Fatal(job.streak, mark_age, job.failures, now - started_at, finished)
        if streak := fatal.judge(counts, held, waiters, oldest_run):
            self._fatal_streaks[job.claim] = streak
            self._fatal_delays[job.claim] = fatal.delay_seconds(streak) if job.priority > 0 else 0
        return Verdict.PASS_OVER if streak else Verdict.CHARGE

    def _excuse_removed(self, counts: Counts | None) -> Steps[None]:
        if counts is not None and self._health.needs_removals(counts):
            space, pattern = self._campaign.options.space, self._campaign.options.pattern
            with suppress(ShardlineError):
                removals = yield from survey.count_removed(space, pattern, COUNT_SECONDS)
                self._health.excuse_removed(*removals)

    def back_off_millis(self, job: Claimed) -> int:
        """Return how long to delay a job that is being failed. Cluster version 1 ignores it."""
        if job.failures + 1 >= self._tries:
            return 0
        delay = min(_FIRST_BACK_OFF_MILLIS << min(job.failures, 16), _LONGEST_BACK_OFF_MILLIS)
        self._campaign.expect_job_in(delay / 1000)
        return max(delay, self.aside_millis(job))

    def aside_millis(self, job: Claimed) -> int:
        """Return how long a failed job must be delayed, so as not to block lower priorities."""
        delay = self._health.delay_seconds(job.identity) if job.priority else 0
        delay = max(delay, self._fatal_delays.pop(job.claim, 0))
        self._campaign.expect_job_in(delay)
        return round(1000 * delay)

    def check_end(self) -> Steps[None]:
        """Raise if the loop may not end as done."""
        counts = yield from self._campaign.check_end()
        yield from self._excuse_removed(counts)
        if counts is not None and self._health.is_disproved(counts):
            raise self.failing()
        if self._campaign.parked:
            raise self._campaign.parked

    def failing(self) -> WorkerFailing:
        return WorkerFailing(
            f"this worker failed {len(self._health.streak)} different jobs in a row, so its "
            f"machine or program may be broken; the last failure was {self._last_reason}"
        )
