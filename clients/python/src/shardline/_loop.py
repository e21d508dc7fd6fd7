"""One `jobs()` loop, for both APIs. docs/concepts.md gives the rules that it follows."""

from __future__ import annotations

import math
import os
import time
import weakref
from collections.abc import Callable
from contextlib import suppress
from typing import Any, NamedTuple, TypeVar

from . import _claims, _operations, _survey, _wire
from ._call import Call, Steps, seconds
from ._claims import BaseJob, Claimed
from ._fields import encode_pattern
from ._health import Failure, Health, Verdict
from ._log import warn
from ._neighbours import neighbours
from ._operations import Counts, Fields, new_call
from ._wire import Message
from .errors import ClaimLost, JobsLeft, NoJobs, ShardlineError, Timeout, WorkerFailing

Job = TypeVar("Job", bound=BaseJob)

FIRST_JOB_SECONDS = 30.0
_LOOK_AGAIN_SECONDS = 1.0
_COUNT_SECONDS = 5.0
# A loop that asks for its next job within this long of ending one is prompt.
_PROMPT_SECONDS = 0.02
_TURN_POLL_SECONDS = 0.02
# A job whose turn has not come after this long goes back in the bag.
_TURN_SECONDS = 60.0
# A running job may be waiting for this loop's work, so a loop gives way for only this long.
_GIVE_WAY_SECONDS = 600.0


class Options(NamedTuple):
    space: str
    pattern: bytes
    terms: Message
    limit: float
    idle_timeout: float | None
    until_done: bool
    keep_going: bool


def check_options(
    space: str,
    pattern: Fields,
    terms: Message,
    limit: int | None,
    idle_timeout: float | None,
    until_done: bool,
    keep_going: bool,
) -> Options:
    most = math.inf if limit is None else _operations.positive("limit", limit, 1 << 63)
    idle = None if idle_timeout is None else seconds("idle_timeout", idle_timeout)
    return Options(space, encode_pattern(pattern), terms, most, idle, until_done, keep_going)


class JobLoop:
    """Hands out jobs, and decides what their failures cost.

    A finish can claim the next job in the same round trip. That job must not sit here
    while other workers are idle, so it is asked for only when the loop has just shown
    that it comes straight back, and the engine releases it if the loop does not.
    """

    def __init__(self, options: Options) -> None:
        self.options = options
        self._id = os.urandom(8)
        self._pid: int | None = os.getpid()
        self._began = time.monotonic()
        self._started = 0
        self._was_crowded = False
        self._has_had_job = False
        self._held: weakref.WeakSet[BaseJob] = weakref.WeakSet()
        self._current: Claimed | None = None
        self._job_ended_at = -math.inf
        self._prompt = False
        self._spare: list[Message] = []
        self._health = Health()
        self._last_reason = ""
        self._pause = 0.0
        self._must_stop = False

    def __reduce__(self) -> tuple[Any, ...]:
        return _unpickle, (self._id, self.options)

    # Getting jobs.

    def next_job(self, new_job: Callable[[Claimed, JobLoop], Job]) -> Steps[Job | None]:
        """Return a job that may start now, or None at the loop's end."""
        neighbours.loops.add(self)
        yield from self._rest()
        gives_way_until = None
        while self._started < self.options.limit:
            granted = self._resume() or (yield from self._claim())
            if not granted:
                break
            job = new_job(granted[0], self)
            self._has_had_job = True
            self._held.add(job)
            gives_way_until = gives_way_until or time.monotonic() + _GIVE_WAY_SECONDS
            with suppress(ClaimLost, Timeout):
                yield from job._releasing_on_error(self._take_turn(job, gives_way_until))
                self._current, job._started_at = granted[0], time.monotonic()
                self._started += 1
                return job
        return None

    def stop(self) -> Steps[None]:
        """Release the job that was claimed ahead, if there is one."""
        neighbours.loops.discard(self)
        for claimed in self._resume():
            yield from BaseJob(claimed)._hand_back()

    def claim_next_with(self, claimed: Claimed, finish: Call[Any]) -> None:
        in_loop = claimed is self._current and self._pid == os.getpid()
        if self._prompt and in_loop and self._started < self.options.limit:
            self._current = None  # a finish that is tried again must not claim a second job
            finish.request["pattern"] = self.options.pattern
            finish.request["lease"] = self._terms(ending=1)
            finish.spare = self._spare

    def _terms(self, ending: int = 0) -> Message:
        """Share claims until the loop has shown that it runs one job at a time in this process.

        At its first claim, other threads or tasks may be about to start.
        """
        self._was_crowded |= neighbours.is_crowded(ending)
        shared = self._was_crowded or self._started == 0
        return {**self.options.terms, "shared": True} if shared else self.options.terms

    def _resume(self) -> list[Claimed]:
        """Note that the loop wants a job, and return the one that a finish claimed, if any."""
        self._prompt = time.monotonic() - self._job_ended_at < _PROMPT_SECONDS
        self._current, self._job_ended_at = None, -math.inf
        if self._pid != os.getpid():
            self._pid, self._spare = os.getpid(), []
        try:
            return _claims.granted(self._spare.pop())
        except IndexError:
            return []

    def _take_turn(self, job: BaseJob, gives_way_until: float) -> Steps[None]:
        """Wait while a suspect runs. A suspect itself waits until it is alone."""
        deadline = time.monotonic() + _TURN_SECONDS
        while not neighbours.try_start(job, regardless=time.monotonic() > gives_way_until):
            if time.monotonic() > deadline:
                raise Timeout("the job's turn did not come")
            yield _TURN_POLL_SECONDS
        if job._is_suspect:
            alone = job._renew()
            alone.request["alone"] = True
            yield alone

    # The loop's end.

    def _claim(self) -> Steps[list[Claimed]]:
        """Return one job, or none if the loop is done or idle. Raise if it is not really done."""
        space, pattern = self.options.space, self.options.pattern
        idle_timeout = self.options.idle_timeout
        idle_at = time.monotonic() + (math.inf if idle_timeout is None else idle_timeout)
        while True:
            call = _claims.claim(space, pattern, 1, self._terms(), None)
            call.until_done = self.options.until_done
            if idle_timeout is not None:
                call.timeout = max(0.0, idle_at - time.monotonic())
            try:
                granted: list[Claimed] = yield call
            except Timeout:
                break
            if granted:
                return granted
            if self._has_had_job or time.monotonic() >= idle_at:
                break
            # The first jobs may have come since that answer, so a loop that finds them asks again.
            self._has_had_job = yield from self._await_first_job()
        yield from self._check_end()
        return []

    def _await_first_job(self) -> Steps[bool]:
        """Return whether the campaign has begun, or must be taken to have. If not, pause."""
        has_had_job = yield from _survey.has_had_job(self.options.space, self.options.pattern)
        expired = time.monotonic() - self._began >= FIRST_JOB_SECONDS
        if has_had_job or (expired and has_had_job is None):
            return True
        yield from self._refuse_twins()
        if expired:
            raise NoJobs(
                f"no job matched {_survey.describe(self.options.pattern)} in the space "
                f"{self.options.space!r} within {FIRST_JOB_SECONDS:g} s, and none ever has; "
                "compare its types with the bags that `shardline status` lists"
            )
        yield _LOOK_AGAIN_SECONDS
        return False

    def _check_end(self) -> Steps[None]:
        yield from self._refuse_twins()
        counts = yield from self._count()
        if counts is None:
            return
        if self._health.is_disproved(sum(counts)):
            raise self._failing()
        if counts.parked:
            pattern = _survey.describe(self.options.pattern)
            warn(f"parked jobs of {pattern}: {counts.parked}; `space.parked` gives their errors")

    def _refuse_twins(self) -> Steps[None]:
        twin = yield from _survey.find_twin(self.options.space, self.options.pattern)
        if twin is not None:
            raise JobsLeft(
                f"jobs such as {twin!r:.200} are still waiting, and differ from "
                f"{_survey.describe(self.options.pattern)} only by int against float; "
                "write them with one type, or put shardline.ANY in that field"
            )

    def _count(self) -> Steps[Counts | None]:
        request = {"op": _wire.COUNT, "pattern": self.options.pattern}
        call = new_call(self.options.space, request, _operations.counts)
        call.timeout = _COUNT_SECONDS
        try:
            counts: Counts = yield call
        except ShardlineError:
            return None
        return counts

    # How jobs end.

    def note_end(self, job: BaseJob) -> None:
        if job in self._held:
            neighbours.leave(job)
            self._held.discard(job)
            self._job_ended_at = time.monotonic()

    def note_finish(self, job: BaseJob) -> None:
        self._health.note_finish(time.monotonic() - job._started_at)
        self._must_stop = False

    def judge(self, job: BaseJob, reason: str, may_end_loop: bool) -> Steps[Verdict]:
        """Decide what a failure costs.

        A program that exits at its first failure never has a streak, so that one is always
        charged. Otherwise a bad job would stop such workers for ever.
        """
        is_last_try = job.failures + 1 >= self.options.terms.get("tries", _wire.DEFAULT_TRIES)
        ran_for = time.monotonic() - job._started_at
        is_first = not self._health.streak
        self._last_reason = reason
        failure = Failure(hash(repr(job.tuple)), ran_for, job.failures == 0, is_last_try)
        charged = self._health.note_failure(failure)
        if charged or (is_first and may_end_loop):
            return Verdict.CHARGE
        counts = yield from self._count()
        held = max(1, len(self._held))
        others_wait = False
        if counts is not None and counts.waiting == 0 and counts.claimed <= held:
            space, pattern = self.options.space, self.options.pattern
            others_wait = yield from _survey.has_waiters(space, pattern, _COUNT_SECONDS)
        verdict = self._health.judge(counts, held, others_wait, time.monotonic())
        self._must_stop |= verdict is Verdict.STOP
        if verdict is Verdict.PASS_OVER:
            self._pause = self._health.pause_seconds(held)
        return verdict

    def after_failure(self) -> Steps[None]:
        """A process that was only passed the job has no next turn at which to pause or stop."""
        if self._pid != os.getpid():
            yield from self._rest()

    def _rest(self) -> Steps[None]:
        if self._must_stop:
            raise self._failing()
        pause, self._pause = self._pause, 0.0
        if pause:
            yield pause

    def _failing(self) -> WorkerFailing:
        return WorkerFailing(
            f"this worker failed {len(self._health.streak)} different jobs in a row, so its "
            f"machine or program may be broken; the last failure was {self._last_reason:.1000}"
        )


_unpickled: dict[bytes, JobLoop] = {}


def _unpickle(loop_id: bytes, options: Options) -> JobLoop:
    """Give a pool's worker one copy of a loop, so that its streak lasts from job to job."""
    loop = JobLoop(options)
    loop._id, loop._pid = loop_id, None
    return _unpickled.setdefault(loop_id, loop)
