"""Tells a bad job from a broken machine, by the numbered rules of docs/internals/worker-loop.md.

It sends nothing and reads no clock, so any kind of loop can use it.
"""

from __future__ import annotations

import enum
import math
from collections import Counter
from collections.abc import Hashable
from typing import NamedTuple

from .._requests.operations import Counts
from .evidence import Evidence, Failure, new_streak_id

# A worker is believed until it has failed this many new jobs in a row.
_TRUSTED_FAILURES = 3
# It is broken once others have finished this many of the jobs that it failed.
_DISPROOFS = 8
_FIRST_ALLOWANCE, _BASE_ALLOWANCE, _RUNS_PER_ALLOWED_JOB = 7, 100, 10
_SHORTEST_DELAY_SECONDS, _LONGEST_DOUBLING_SECONDS = 1.0, 60.0
_MOST_PASSED_OVER = 1000
_FIRST_STALL_SECONDS, _STALL_SECONDS = 60.0, 5.0
_PAUSE_SECONDS, _REPEAT_PAUSE_SECONDS = 0.025, 1.0
_QUICK_SECONDS = 1.0


class Verdict(enum.Enum):
    """What a failure costs."""

    CHARGE = "a try"
    PASS_OVER = "nothing: the job goes back, and the worker pauses"
    STOP = "nothing: the job goes back, and the worker stops"


class Doubt(NamedTuple):
    """A failure that cannot be judged without counting the campaign's jobs."""

    # How often the job has failed in the streak, with this time.
    times: int
    # Rule 1 applies if few enough jobs are waiting.
    is_trusted: bool
    failure: Failure


class Health:
    """One worker's record. Its streak is the jobs that it has failed since it last finished one."""

    def __init__(self, jobs_at_once: int) -> None:
        self._jobs_at_once = jobs_at_once
        self._runs = 0
        self._runs_at_last_finish = 0
        self._longest_run = 0.0
        self.evidence = Evidence()
        self._end_streak()

    def _end_streak(self) -> None:
        self.streak: Counter[Hashable] = Counter()
        self.streak_id = new_streak_id()
        self._new_jobs = 0
        # How many of its jobs were known, and so say nothing against the worker.
        self._known_jobs = 0
        # The failures of known jobs, and those that set a job aside.
        self._uncounted = 0
        # How many jobs are known to have been parked before it began.
        self._parked_before = 0
        # The space's ID and its tally of removed jobs, and how many of those may be the streak's.
        self._removals: tuple[int, int] | None = None
        self._excused = 0
        self._unfinished = math.inf
        self._fell_at = 0.0
        # The last delay of each job that was set aside.
        self._delays: dict[Hashable, float] = {}
        # The time that one slot takes to fail each job once.
        self._pass_seconds = 0.0

    @property
    def remembers_failures(self) -> bool:
        return bool(self.streak or self.evidence.known or self.evidence.strangers)

    def note_finish(self, started_at: float, seconds: float, job: Hashable, streak: int) -> None:
        """The job matters only if the worker `remembers_failures`. The streak passed it over."""
        self._note_run(seconds)
        self._runs_at_last_finish = self._runs
        self.evidence.note_success(started_at, seconds, job, streak)
        if not (self.streak or self._delays):
            return
        for failed in self._delays.keys() & self.evidence.known.keys():
            self.evidence.known[failed].delay_seconds = self._delays[failed]
        self._end_streak()

    def note_failure(self, failure: Failure) -> Doubt | None:
        """Return None if rule 1 or 2 charges the job at once. Otherwise `judge` decides."""
        self._note_run(failure.seconds)
        self.streak[failure.job] += 1
        times = self.streak[failure.job]
        trusted = self._new_jobs < _TRUSTED_FAILURES
        by_rule_1 = trusted and self.has_finished
        by_rule_2 = trusted and failure.is_new and not failure.is_last_try
        is_known = self.evidence.note_failure(failure)
        self._uncounted += is_known
        charged = by_rule_2 or (times == 1 and (by_rule_1 or (failure.is_urgent and is_known)))
        if times == 1:
            self._pass_seconds += failure.seconds + _PAUSE_SECONDS * self._jobs_at_once
            self._known_jobs += is_known
        # Equal tuples are different jobs if each was new and cost a try.
        self._new_jobs += failure.is_new and (charged or by_rule_1 or times == 1)
        if charged:
            self._charge(failure)
        return None if charged else Doubt(times, by_rule_1, failure)

    def _charge(self, failure: Failure) -> Verdict:
        if failure.is_last_try:
            self.evidence.note_parked(failure.job, self.streak_id)
        return Verdict.CHARGE

    def judge(
        self,
        doubt: Doubt,
        counts: Counts | None,
        held: int,
        others_wait: bool,
        now: float,
        oldest_run: float = 0,
    ) -> Verdict:
        """Apply the rules that need counts.

        counts were taken while this worker held `held` jobs, and are None if that failed. held
        includes the delayed jobs. oldest_run matters only if the worker `needs_oldest_run`.
        """
        failure, blocks_others = doubt.failure, _blocks_others(doubt, counts)
        is_known = failure.job in self.evidence.known
        if counts is not None:
            if doubt.is_trusted and self._has_seen_all(counts):
                return self._charge(failure)
            self._note_counts(counts, now)
            if self.is_disproved(counts, held - 1):  # its other jobs may have just finished
                return Verdict.STOP
            # Waiting claims are served in order, and at most one of them is this worker's.
            had_their_turn = doubt.times > min(self._jobs_at_once, 2)
            alone = counts.claimed <= held and (had_their_turn or not others_wait)
            stalled = alone or now - self._fell_at >= self._stall_seconds
            reached, left = self._jobs_left(counts, held)
            is_few = left <= self._allowance and not self._awaits_others(oldest_run)
            if stalled and (is_known or is_few):
                return self._charge(failure)
            in_a_row = self._runs - self._runs_at_last_finish - self._uncounted
            fails_many = in_a_row >= left and max(reached, len(self.streak)) > self._allowance
            if stalled and doubt.times > 1 and not blocks_others and fails_many:
                return Verdict.STOP
        if len(self.streak) - self._known_jobs >= self._allowance + _MOST_PASSED_OVER:
            return Verdict.STOP
        if blocks_others:
            self._uncounted += not is_known
            self.set_aside(failure.job)
        return Verdict.PASS_OVER

    def _jobs_left(self, counts: Counts, held: int) -> tuple[int, int]:
        """Return how many jobs the worker can get, and add those that others hold.

        Delayed jobs count only as far as they may be the streak's.
        """
        free = counts.waiting + held - counts.delayed
        reached = max(free, min(len(self.streak), free + counts.delayed))
        return reached, reached + counts.claimed - held

    def needs_oldest_run(self, counts: Counts, held: int, now: float) -> bool:
        """Whether a verdict could depend on the greatest age of a connected worker's claim."""
        return (
            not self.has_finished
            and counts.claimed > held
            and self._jobs_left(counts, held)[1] <= self._allowance
            and self._unfinished < math.inf
            and now - self._fell_at >= self._stall_seconds
        )

    def _awaits_others(self, oldest_run: float) -> bool:
        """A run that is far longer than this worker's failures is not one of those."""
        return not self.has_finished and oldest_run > max(_STALL_SECONDS, 2 * self._longest_run)

    def set_aside(self, job: Hashable) -> None:
        """Choose a delay within which the worker gets past the streak's other jobs.

        The estimate leaves out latency, so it doubles for a job that still comes back too soon.
        """
        self._delays[job] = max(
            _SHORTEST_DELAY_SECONDS,
            2 * self._pass_seconds / self._jobs_at_once,
            min(2 * self.delay_seconds(job), _LONGEST_DOUBLING_SECONDS),
        )

    def delay_seconds(self, job: Hashable) -> float:
        """How long a failed job is set aside, so that jobs of lower priority get through."""
        known = self.evidence.known.get(job)
        return self._delays.get(job) or (known.delay_seconds if known else 0.0)

    def is_disproved(self, counts: Counts, uncounted: int = 0) -> bool:
        """Rule 3: other workers have finished jobs that this one failed."""
        parked = max(0, counts.parked - self._parked_before)
        explained = counts.waiting + counts.claimed + parked + uncounted + self._excused
        return len(self.streak) >= explained + _DISPROOFS

    def needs_removals(self, counts: Counts) -> bool:
        return bool(self.streak) and (self._removals is None or self.is_disproved(counts))

    def excuse_removed(self, space: int, removed: int) -> None:
        """Keep dropped, cancelled and moved jobs from passing for finished ones."""
        if self._removals is not None:
            was_emptied = space != self._removals[0]
            more = len(self.streak) if was_emptied else max(removed - self._removals[1], 0)
            self._excused = min(self._excused + more, len(self.streak))
        self._removals = space, removed

    def pause_seconds(self, doubt: Doubt, counts: Counts | None) -> float:
        """A job that came straight back, ahead of jobs not yet tried, is no reason to slow down."""
        has_seen_all = counts is None or self._has_seen_all(counts)
        if doubt.times > 1 and has_seen_all and not _blocks_others(doubt, counts):
            return _REPEAT_PAUSE_SECONDS
        return _PAUSE_SECONDS * self._jobs_at_once

    def _has_seen_all(self, counts: Counts) -> bool:
        return counts.waiting < len(self.streak)

    def _note_run(self, seconds: float) -> None:
        self._runs += 1
        self._longest_run = max(self._longest_run, seconds)

    def _note_counts(self, counts: Counts, now: float) -> None:
        if self._unfinished == math.inf:
            self._parked_before = max(0, counts.parked - len(self.streak))
        self._parked_before = min(self._parked_before, counts.parked)  # some may have been dropped
        unfinished = sum(counts)
        if unfinished < self._unfinished:
            self._fell_at = now
        self._unfinished = unfinished

    @property
    def has_finished(self) -> bool:
        return self._runs_at_last_finish > 0

    @property
    def _stall_seconds(self) -> float:
        least = _STALL_SECONDS if self.has_finished else _FIRST_STALL_SECONDS
        return max(least, 2 * self._longest_run)

    @property
    def _allowance(self) -> int:
        if not self.has_finished:
            return _FIRST_ALLOWANCE
        earned = self._runs_at_last_finish // _RUNS_PER_ALLOWED_JOB
        return _BASE_ALLOWANCE + earned + len(self.evidence.known)


def _blocks_others(doubt: Doubt, counts: Counts | None) -> bool:
    """An urgent job's return does not show that the worker has been through the bag."""
    return doubt.failure.is_urgent and doubt.times > 1 and (counts is None or counts.waiting > 0)


class _SlotStreak:
    """What has happened since one slot's last success."""

    def __init__(self) -> None:
        self.id = new_streak_id()
        # Each job that it has failed, and whether no other slot has done that job yet.
        self.jobs: dict[Hashable, bool] = {}
        # The longest run for which the slot is doubted: a slower one takes few jobs.
        self.quick_seconds = 0.0
        # Another slot has succeeded since the last failure. `rounds` counts such failures.
        self.is_outdone = False
        self.failures = self.rounds = self.disproofs = 0


class Slots:
    """Finds a slot that fails every job while the worker's others succeed, as with a dead GPU.

    `Health` cannot, because each success ends its streak. The slot that succeeded last is never
    doubted, so bad jobs are still parked.
    """

    def __init__(self, count: int) -> None:
        self._count = count
        self.streaks: dict[int, _SlotStreak] = {}

    def note_success(self, slot: int, seconds: float, job: Hashable) -> None:
        self.streaks.pop(slot, None)
        for streak in self.streaks.values():
            if streak.failures >= _TRUSTED_FAILURES:
                streak.is_outdone = True
                streak.quick_seconds = max(streak.quick_seconds, _QUICK_SECONDS, 2 * seconds)
                if streak.jobs.get(job):
                    streak.jobs[job] = False
                    streak.disproofs += 1

    def note_failure(
        self, slot: int, seconds: float, job: Hashable, is_urgent: bool = False
    ) -> tuple[Verdict, float] | None:
        """If the slot is doubted, return the verdict and pause that replace those of `Health`."""
        streak = self.streaks.setdefault(slot, _SlotStreak())
        is_repeat = job in streak.jobs and not is_urgent  # an urgent job is set aside instead
        pause = _REPEAT_PAUSE_SECONDS if is_repeat else _PAUSE_SECONDS * self._count
        if len(streak.jobs) < _MOST_PASSED_OVER:
            streak.jobs[job] = True
        streak.failures += 1
        streak.rounds += streak.is_outdone
        streak.is_outdone = False
        if not streak.quick_seconds or seconds > streak.quick_seconds:
            return None
        is_broken = streak.disproofs >= _DISPROOFS or streak.rounds >= _MOST_PASSED_OVER
        return Verdict.STOP if is_broken else Verdict.PASS_OVER, pause
