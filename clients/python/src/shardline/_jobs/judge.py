"""Decides what a loop's failures cost, by putting the cluster's counts to `Health`."""

from __future__ import annotations

import itertools
import math
import time
from collections import Counter
from collections.abc import Callable, Sequence
from functools import partial

from .._requests.fields import Tuple
from .._requests.operations import Counts
from .._transport import wire
from .._transport.call import Steps
from ..errors import WorkerFailing
from . import survey
from .campaign import COUNT_SECONDS, Campaign
from .claims import Claimed, identity_of
from .evidence import Failure
from .health import MANY_JOBS, TRUSTED_FAILURES, Doubt, Health, Verdict
from .retry import insist

_FIRST_BACK_OFF_MILLIS, _LONGEST_BACK_OFF_MILLIS = 200, 2000


class Judge:
    def __init__(self, campaign: Campaign, processes: int | None = None) -> None:
        """A `jobs` loop has no processes, and cannot tell how many jobs run at once."""
        # The worker must end with `failing`, unless a job that is still running finishes.
        self.must_stop = False
        self._health = Health(processes or 1, is_serial=processes == 1)
        self._campaign = campaign
        self._tries = campaign.options.terms.get("tries", wire.DEFAULT_TRIES)
        self._last_reason = ""
        # The ID that the space had at the last failure.
        self._space = 0

    @property
    def has_streak(self) -> bool:
        return bool(self._health.streak)

    def note_finish(self, job: Claimed, started_at: float, seconds: float) -> None:
        identity = self._health.remembers_failures and job.identity
        self._health.note_finish(started_at, seconds, identity, job.streak, job.failures)
        self.must_stop = False

    def describe(
        self, job: Claimed, started_at: float, seconds: float, reason: str, timed_out: bool = False
    ) -> Failure:
        """Keep a failure's reason for the loop's error, and describe the failure for its record."""
        self._last_reason, self._space = reason, job.space
        return Failure(
            job.identity,
            seconds,
            is_new=job.failures == 0,
            is_last_try=job.failures + 1 >= self._tries,
            is_urgent=job.priority > 0,
            started_at=started_at,
            timed_out=timed_out,
            streak=job.streak,
            passed_over_at=job.passed_over_at,
        )

    def note_failure(self, failure: Failure) -> Doubt | None:
        """Return None if the failure costs a try, and otherwise a doubt for `weigh`."""
        return self._health.note_failure(failure)

    def witness(self, failure: Failure) -> Steps[None]:
        """Note how the campaign stands, after `note_failure` and while the job is still held."""
        if self._health.needs_tally(failure):
            campaign, spares = self._campaign, self._health.spares_a_full_bag
            counts = yield from (campaign.count_unless_waiting() if spares else campaign.count())
            if counts is not None:
                fresh = yield from campaign.count_fresh(counts, MANY_JOBS)
                self._health.note_tally(failure.job, counts, fresh)

    def note_failure_of_slot(self, failure: Failure) -> None:
        """Note a failure that costs nothing, because its slot is doubted."""
        self._health.evidence.note_failure(failure)
        if failure.is_urgent:
            self._health.set_aside(failure.job)

    def pass_over(self, job: Claimed, slot_streak: int = 0) -> int:
        """Return the streak with which to release a failed job."""
        streak = slot_streak or self._health.streak_id
        return self._health.evidence.note_passed_over(job.identity, streak)

    def weigh(self, doubt: Doubt, count_held: Callable[[], int]) -> Steps[tuple[Verdict, float]]:
        """While the job is still held, return what its failure costs and how long to pause."""
        options, held_before = self._campaign.options, count_held()
        counts = yield from self._campaign.count()
        held = max(1, held_before, count_held())
        held += 0 if counts is None else counts.delayed  # no other worker holds those either
        others_wait = False
        if counts is not None and counts.waiting == 0 and counts.claimed <= held:
            others_wait = yield from survey.has_waiters(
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

    def aside_millis(self, job: Claimed) -> int:
        """Return how long a failed job must be delayed, so as not to block lower priorities."""
        delay = self._health.delay_seconds(job.identity) if job.priority else 0
        self._campaign.expect_job_in(delay)
        return round(1000 * delay)

    def check_end(self) -> Steps[None]:
        """Raise if the loop may not end as done."""
        counts = yield from self._campaign.check_end()
        if counts is not None and self._health.is_disproved(counts):
            raise self.failing()
        if (yield from insist(self._ends_in_doubt)):
            raise WorkerFailing(
                "the last jobs failed one after another and are parked, so either they are bad or "
                f"this machine or program is broken; the last failure was {self._last_reason}"
            )

    def check_passed_on(self, last_jobs: Sequence[Claimed], parked_before: int) -> Steps[None]:
        """Raise if the last new jobs that went to other processes are parked, as after a fault.

        The loop has not seen them fail, but a bag lists its jobs in the order of their parking.
        """
        if len(last_jobs) < TRUSTED_FAILURES:
            return
        places, sizes = yield from insist(partial(self._find_places, last_jobs))
        found = (places.get(job.identity) for job in reversed(last_jobs))
        streak = list(filter(None, itertools.takewhile(bool, found)))
        parked_since = [1 + sizes[bag] - place for bag, place in streak]
        is_in_fleet = sum(count >= MANY_JOBS for count in parked_since) >= TRUSTED_FAILURES
        if len(streak) == len(last_jobs) > self._health.tolerated or (
            is_in_fleet and sum(sizes.values()) - parked_before >= MANY_JOBS
        ):
            raise WorkerFailing(
                "the last jobs that this loop passed to other processes are parked, so either they "
                "are bad or their machine or program is broken; `space.parked` gives their errors"
            )

    def _find_places(
        self, jobs: Sequence[Claimed]
    ) -> Steps[tuple[dict[int, tuple[int, int]], Counter[int]]]:
        """Return the bag and place, from 1, of each job that is parked, and each bag's size."""
        wanted, spaces = {job.identity for job in jobs}, {job.space for job in jobs}
        places: dict[int, tuple[int, int]] = {}
        sizes: Counter[int] = Counter()

        def note(job: Tuple) -> bool:
            sizes[bag := hash((repr(job[0]), *map(type, job)))] += 1
            for identity in wanted.intersection(identity_of(space, job) for space in spaces):
                places[identity] = bag, sizes[bag]
            return False

        options = self._campaign.options
        yield from survey.find_parked(options.space, options.pattern, note)
        return places, sizes

    def _ends_in_doubt(self) -> Steps[bool]:
        health, options = self._health, self._campaign.options
        if health.most_parked < math.inf:
            counts: Counts = yield survey.count(options.space, options.pattern)
            if counts.parked > health.most_parked:
                return True
        doubtful, parked = health.evidence.answered_for(), itertools.count(1)
        if len(doubtful) <= health.tolerated:
            return False

        def is_one_too_many(job: Tuple) -> bool:
            return identity_of(self._space, job) in doubtful and next(parked) > health.tolerated

        found = yield from survey.find_parked(options.space, options.pattern, is_one_too_many)
        return found is not None

    def failing(self) -> WorkerFailing:
        return WorkerFailing(
            f"this worker failed {len(self._health.streak)} different jobs in a row, so its "
            f"machine or program may be broken; the last failure was {self._last_reason}"
        )
