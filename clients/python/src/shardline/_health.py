"""Tells a bad job from a broken machine, by the numbered rules of docs/workers.md.

It sends nothing and reads no clock, so any kind of loop can use it.
"""

from __future__ import annotations

import enum
import math
import re
import secrets
from collections import Counter
from collections.abc import Hashable, Iterable
from typing import NamedTuple

from ._operations import Counts

# A worker is believed until it has failed this many new jobs in a row.
_TRUSTED_FAILURES = 3
# It is broken once others have finished this many of the jobs that it failed.
_DISPROOFS = 8
_FIRST_ALLOWANCE, _BASE_ALLOWANCE, _RUNS_PER_ALLOWED_JOB = 7, 100, 10
# Other workers are taken to have this many known jobs for each of this one's.
_OTHERS_KNOWN_JOBS = 10
_MOST_KNOWN_JOBS = 100_000
_SHORTEST_DELAY_SECONDS, _LONGEST_DOUBLING_SECONDS = 1.0, 60.0
_MOST_PASSED_OVER = 1000
_FIRST_STALL_SECONDS, _STALL_SECONDS = 60.0, 5.0
_QUICK_SECONDS = 1.0
_PAUSE_SECONDS, _REPEAT_PAUSE_SECONDS = 0.025, 1.0
# No worker of a fleet sees enough to judge the campaign's end, so each adds its counts to the
# errors of the jobs that it parks. Go writes the same line.
_REPORT = "\nworker {} after {} runs: {} failed jobs in doubt, {} explained"
_REPORT_AT_END = re.compile(_REPORT.format("([0-9a-f]+)", *["([0-9]{1,18})"] * 3) + "$")
# This allows for workers that have explained jobs, but parked none.
_EXPLAINED_PER_UNREPORTED = 4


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
    # The job has a priority, so it comes back ahead of other jobs.
    is_urgent: bool
    started_at: float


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
        # The jobs that failed before the worker started and finished another, which speaks
        # against them and for the worker. With each is its last delay.
        self._known: dict[Hashable, float] = {}
        # The first failure of each other job. A job that was already running when the machine
        # broke ends a streak, but says nothing about these.
        self._strangers: dict[Hashable, Failure] = {}
        self._parked_strangers: set[Hashable] = set()
        self._charged_strangers: set[Hashable] = set()
        self._name = f"{secrets.randbits(32):x}"
        # How many jobs became known while they were still new, and so look new to others.
        self._explained = self._reported = 0
        self._end_streak()

    def _end_streak(self) -> None:
        self.streak: Counter[Hashable] = Counter()
        self._new_jobs = 0
        self._unfinished = math.inf
        self._fell_at = 0.0
        # The last delay of each job that was set aside, and how many failures led to one.
        self._delays: dict[Hashable, float] = {}
        self._asides = 0
        # The time that one slot takes to fail each job once.
        self._pass_seconds = 0.0
        # The first tries that strangers lost, which tells equal tuples apart.
        self._strangers_charged = 0
        self._known_at_start = len(self._known)
        self._had_company = False

    @property
    def remembers_failures(self) -> bool:
        return bool(self.streak or self._known or self._strangers)

    def note_finish(self, started_at: float, seconds: float, job: Hashable) -> None:
        """The job matters only if the worker `remembers_failures`."""
        self._note_run(seconds)
        self._runs_at_last_finish = self._runs
        if not self.remembers_failures:
            return
        if len(self._known) > _MOST_KNOWN_JOBS:
            self._known.clear()
        earlier = {f.job for f in self._strangers.values() if f.started_at <= started_at}
        self._known.update(dict.fromkeys(earlier - self._parked_strangers, 0.0))
        self._known.update(item for item in self._delays.items() if item[0] in self._known)
        self._known.pop(job, None)
        passed_over = earlier - self._charged_strangers - {job}
        self._explained += sum(self._strangers[each].is_new for each in passed_over)
        for cleared in (*earlier, job):
            self._strangers.pop(cleared, None)
            self._parked_strangers.discard(cleared)
            self._charged_strangers.discard(cleared)
        self._end_streak()

    def note_failure(self, failure: Failure) -> Doubt | None:
        """Return None if rule 1 or 2 charges the job at once. Otherwise `judge` decides."""
        self._note_run(failure.seconds)
        self.streak[failure.job] += 1
        times = self.streak[failure.job]
        trusted = self._new_jobs < _TRUSTED_FAILURES
        by_rule_1 = trusted and self._has_finished
        by_rule_2 = trusted and failure.is_new and not failure.is_last_try
        is_known = failure.job in self._known
        charged = by_rule_2 or (times == 1 and (by_rule_1 or (failure.is_urgent and is_known)))
        # Other workers might otherwise park all the jobs, and never get this one's report.
        seems_bad = is_known or (failure.is_last_try and not failure.is_new)
        charged |= seems_bad and self._explained > self._reported
        if times == 1:
            self._pass_seconds += failure.seconds + _PAUSE_SECONDS * self._jobs_at_once
        if not is_known:
            self._strangers.setdefault(failure.job, failure)
        # Equal tuples are different jobs if each was new and cost a try.
        self._new_jobs += failure.is_new and (charged or by_rule_1 or times == 1)
        if charged:
            self._charge(failure)
        return None if charged else Doubt(times, by_rule_1, failure)

    def _charge(self, failure: Failure) -> Verdict:
        self._strangers_charged += failure.is_new and failure.job not in self._known
        if failure.job in self._strangers:
            self._charged_strangers.add(failure.job)
        if failure.is_last_try:
            self._reported = self._explained
            self._known.pop(failure.job, None)
            if failure.job in self._strangers:
                self._parked_strangers.add(failure.job)
        return Verdict.CHARGE

    def judge(
        self, doubt: Doubt, counts: Counts | None, held: int, others_wait: bool, now: float
    ) -> Verdict:
        """Apply the rules that need counts.

        counts were taken while this worker held `held` jobs, and are None if that failed.
        """
        failure, blocks_others = doubt.failure, _blocks_others(doubt, counts)
        if counts is not None:
            if doubt.is_trusted and self._has_seen_all(counts):
                return self._charge(failure)
            if self.is_disproved(sum(counts) + held - 1):  # its other jobs may have just finished
                return Verdict.STOP
            self._note_progress(sum(counts), now)
            self._had_company |= counts.claimed > held or others_wait
            # Waiting claims are served in order, and at most one of them is this worker's.
            had_their_turn = doubt.times > min(self._jobs_at_once, 2)
            alone = counts.claimed <= held and (had_their_turn or not others_wait)
            stalled = alone or now - self._fell_at >= self._stall_seconds
            left = counts.waiting + counts.claimed
            if stalled and (failure.job in self._known or left <= self._allowance):
                return self._charge(failure)
            in_a_row = self._runs - self._runs_at_last_finish - self._asides
            if stalled and doubt.times > 1 and not blocks_others and in_a_row >= left:
                return Verdict.STOP
        if len(self.streak) >= self._allowance + _MOST_PASSED_OVER:
            return Verdict.STOP
        if blocks_others:
            self._asides += 1
            self.set_aside(failure.job)
        return Verdict.PASS_OVER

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
        return self._delays.get(job) or self._known.get(job, 0.0)

    @property
    def report(self) -> str:
        """What must end the error of a job that is being parked."""
        if not (self._explained or (self._had_company and self._doubts)):
            return ""
        return _REPORT.format(self._name, self._runs, self._doubts, self._explained)

    @property
    def needs_reports(self) -> bool:
        return self._had_company and self._new_strangers >= _TRUSTED_FAILURES

    def has_ended_failing(self, parked_errors: Iterable[str]) -> bool:
        """Whether no success explains more than a few failures, here or in the whole fleet.

        The errors matter only if the worker `needs_reports`.
        """
        latest: dict[str, tuple[int, ...]] = {}
        for found in map(_REPORT_AT_END.search, parked_errors):
            if found and found[1] != self._name:
                counts = tuple(map(int, found.groups()[1:]))
                latest[found[1]] = max(counts, latest.get(found[1], ()))
        doubts = self._doubts + sum(each[1] for each in latest.values())
        explained = sum(each[2] for each in latest.values())
        unexplained = max(self._new_strangers, doubts - self._explained) - explained
        return unexplained > _FIRST_ALLOWANCE + explained // _EXPLAINED_PER_UNREPORTED

    @property
    def _new_strangers(self) -> int:
        new_jobs = sum(failure.is_new for failure in self._strangers.values())
        return max(new_jobs, self._strangers_charged)

    @property
    def _doubts(self) -> int:
        """A job loses only one first try, so these counts of several workers add up."""
        return self._strangers_charged if self._strangers_charged >= _TRUSTED_FAILURES else 0

    def is_disproved(self, unfinished: int) -> bool:
        """Rule 3: other workers have finished jobs that this one failed."""
        return len(self.streak) >= unfinished + _DISPROOFS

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
        earned = self._runs_at_last_finish // _RUNS_PER_ALLOWED_JOB
        return _BASE_ALLOWANCE + earned + len(self._known) + self._known_to_others

    @property
    def _known_to_others(self) -> int:
        return _OTHERS_KNOWN_JOBS * self._known_at_start if self._had_company else 0


def _blocks_others(doubt: Doubt, counts: Counts | None) -> bool:
    """An urgent job's return does not show that the worker has been through the bag."""
    return doubt.failure.is_urgent and doubt.times > 1 and (counts is None or counts.waiting > 0)


class _SlotStreak:
    """What has happened since one slot's last success."""

    def __init__(self) -> None:
        # Each job that it has failed, and whether no other slot has done that job yet.
        self.jobs: dict[Hashable, bool] = {}
        # The longest run for which the slot is doubted: a slower one takes few jobs.
        self.quick_seconds = 0.0
        # Another slot has succeeded since the last failure. `rounds` counts such failures.
        self.is_outdone = False
        self.rounds = self.disproofs = 0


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
            if len(streak.jobs) >= _TRUSTED_FAILURES:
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
        streak.rounds += streak.is_outdone
        streak.is_outdone = False
        if not streak.quick_seconds or seconds > streak.quick_seconds:
            return None
        is_broken = streak.disproofs >= _DISPROOFS or streak.rounds >= _MOST_PASSED_OVER
        return Verdict.STOP if is_broken else Verdict.PASS_OVER, pause
