"""One `jobs()` loop, for both APIs. docs/reference/workers.md gives the rules that it follows."""

from __future__ import annotations

import math
import os
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import Any, TypeVar

from .._log import warn
from .._saves import may_resume
from .._transport import lifecycle, wire
from .._transport.call import Call, Steps
from .._transport.retry import insist, insist_on
from .._transport.wire import CLAIM, ClaimID, Message
from ..errors import ClaimLost, Timeout, WorkerFailing
from . import claims
from .campaign import Campaign, Options
from .claims import BaseJob, Claimed
from .health import Verdict
from .judge import Judge
from .pool_failures import Comebacks
from .process_jobs import neighbours

Job = TypeVar("Job", bound=BaseJob)

# A loop that asks for its next job within this long of ending one is prompt.
_PROMPT_SECONDS = 0.02
_TURN_POLL_SECONDS = 0.02
_CLAIM_CHECK_SECONDS = 10.0
# Looking for jobs that have been passed on may search the whole heap.
_PASSED_POLL_SECONDS = 1.0
# A job whose turn has not come after this long goes back in the bag.
TURN_SECONDS = 60.0
# A running job may be waiting for this loop's work, so a loop gives way for only this long.
_GIVE_WAY_SECONDS = 600.0


class JobLoop:
    """Hands out jobs, and decides what their failures cost.

    A finish can claim the next job in the same round trip. That job must not sit here
    while other workers are idle, so it is asked for only when the loop has just shown
    that it comes straight back, and the engine releases it if the loop does not.
    """

    def __init__(self, options: Options, keep_going: bool) -> None:
        self.options = options
        self.keep_going = keep_going
        self._campaign = Campaign(options)
        self._judge = Judge(self._campaign)
        self._id = os.urandom(8)
        self._pid: int | None = lifecycle.pid
        self._started = 0
        # Jobs may be running in other processes, once one is pickled or this process forks.
        self._is_passed_on, self._forks_before = False, lifecycle.forks
        self._comebacks = Comebacks(self._campaign)
        self._was_crowded = self._has_hinted_at_reads = False
        self._current: Claimed | None = None
        self._job_ended_at = -math.inf
        self._prompt = False
        self._spare: list[Message] = []
        self._spare_asked_at = -math.inf
        # The latest claim, or the reply that has brought a job in its place.
        self._last_grant: Call[Any] | Message = {}
        self._pause = 0.0

    def __reduce__(self) -> tuple[Any, ...]:
        self._is_passed_on = True
        return _unpickle, (self._id, self.options, self.keep_going)

    # Getting jobs.

    def next_job(self, new_job: Callable[[Claimed, JobLoop], Job]) -> Steps[Job | None]:
        """Return a job that may start now, or None at the loop's end."""
        if not self._started:
            neighbours.loops.add(id(self))
        if self._pause or self._judge.must_stop:
            yield from self._rest()
        gives_way_until = None
        while self._started < self.options.limit:
            granted = self._resume() or (yield from self._campaign.claim(1, self._terms))
            if not granted:
                yield from self._judge.check_end()
                return None
            job = new_job(granted[0], self)
            if not may_resume(granted[0].saved, self.options.terms.get("tag", "")):
                with suppress(ClaimLost):  # The failure parks it, and the cluster says why.
                    yield from insist_on(partial(job._fail, "its save has another tag", None))
                continue
            if not self._start_at_once(job):
                gives_way_until = gives_way_until or time.monotonic() + _GIVE_WAY_SECONDS
                try:
                    steps = job._releasing_on_error(self._prepare(job, gives_way_until))
                    is_ready = yield from steps
                except (ClaimLost, Timeout):
                    continue
                if not is_ready:
                    yield from job._leave_to_others()
                    continue
            self._current, job._started_at = granted[0], time.monotonic()
            self._started += 1
            return job
        if self.options.until_done:
            yield from self._campaign.check_end_at_limit()
        return None

    def note_call(self, call: Call[Any]) -> None:
        if call.request["op"] == CLAIM:
            self._last_grant = call

    def last_granted(self) -> list[ClaimID]:
        grant = self._last_grant
        reply = grant.reply if isinstance(grant, Call) else grant
        return list((reply or {}).get("claims", ()))

    def stop(self) -> Steps[None]:
        """End the claims that the loop still holds in the background."""
        neighbours.loops.discard(id(self))
        for claimed in self._resume():
            yield from BaseJob(claimed)._hand_back()

    def claim_next_with(self, claimed: Claimed, finish: Call[Any]) -> None:
        in_loop = claimed is self._current and self._pid == lifecycle.pid
        if self._prompt and in_loop and self._started < self.options.limit:
            self._current = None  # a finish that is tried again must not claim a second job
            options = self.options
            finish.request |= claims.wanted(options.pattern, 1, self._terms(1), options.reads)
            finish.spare, self._spare_asked_at = self._spare, time.monotonic()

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
        if self._pid != lifecycle.pid:
            self._pid, self._spare = lifecycle.pid, []
        try:
            self._last_grant = self._spare[-1]  # first, since Ctrl-C may follow the pop
            reply = self._spare.pop()
        except IndexError:
            return []
        return claims.without_stale_reads(claims.granted(reply), self._spare_asked_at)

    def _start_at_once(self, job: BaseJob) -> bool:
        """Start the job if `_prepare` would have nothing to wait for, as is usual."""
        claimed = job._claimed
        if (
            self._may_feed_pool()
            or claimed.is_suspect
            or not self.options.reads.all_matched(claimed.reads)
        ):
            return False
        return neighbours.try_start(id(job), job._runner, id(self), False, False)

    def _may_feed_pool(self) -> bool:
        return self._is_passed_on or self._forks_before != lifecycle.forks

    def _prepare(self, job: BaseJob, gives_way_until: float) -> Steps[bool]:
        """Wait while a suspect runs, or as a suspect until alone, and then for the job's reads."""
        if self._may_feed_pool():
            yield from self._refuse_broken_pool(job)
        look_at = claimed_at = time.monotonic()
        who = id(job), job._runner, id(self), job._claimed.is_suspect
        while not neighbours.try_start(*who, regardless=time.monotonic() > gives_way_until):
            if time.monotonic() > claimed_at + min(TURN_SECONDS, self.options.patience or math.inf):
                raise Timeout("the job's turn did not come")
            if time.monotonic() >= look_at:
                neighbours.forget_passed_jobs()
                neighbours.inquire_about_obstacles(id(job), job._runner)
                look_at = time.monotonic() + _PASSED_POLL_SECONDS
            yield _TURN_POLL_SECONDS
        if job._claimed.is_suspect:
            yield from insist_on(lambda: claims.renew_alone(job._claimed))
        return not self.options.reads.encoded or (yield from self._await_reads(job, claimed_at))

    def _await_reads(self, job: BaseJob, claimed_at: float) -> Steps[bool]:
        """Leave slow reads their time, but return False if one still has no match after a while.

        It may be misspelt only on this worker.
        """
        options, lease = self.options, wire.lease_seconds(self.options.terms)
        look_after = _CLAIM_CHECK_SECONDS
        confirm = partial(claims.renew, job._claimed)
        while True:
            timeout, began = options.patience or look_after, time.monotonic()
            try:
                job.reads, _ = yield from options.reads.await_matches(
                    options.space, job.tuple, job._claimed.reads, claimed_at, timeout
                )
                if time.monotonic() - began > lease / 2:  # The claim may have run out.
                    yield from insist_on(confirm)
                return True
            except Timeout:
                if not self._has_hinted_at_reads:
                    self._has_hinted_at_reads = True
                    missing = options.reads.describe_missing(job.tuple, job._claimed.reads)
                    warn(f"jobs wait to start until these reads have a match: {missing:.1000}")
                if options.patience:
                    raise
            found = yield from insist(partial(options.reads.complete, options.space, job.tuple, ()))
            if None in found:
                return False
            yield from insist_on(confirm)
            look_after += _CLAIM_CHECK_SECONDS

    def _refuse_broken_pool(self, job: BaseJob) -> Steps[None]:
        is_stuck = yield from self._comebacks.note_grant(job._claimed)
        if is_stuck:
            raise WorkerFailing(
                "every job that this loop passes to other processes comes back undone, so their "
                "machine or program may be broken; their results have the errors"
            )

    # How jobs end.

    def note_end(self, job: BaseJob) -> None:
        self._comebacks.note_own_end(job._claimed)
        if neighbours.leave(id(job)):
            self._job_ended_at = time.monotonic()

    def note_finish(self, job: BaseJob) -> None:
        self._judge.note_finish(job._claimed, job._started_at, time.monotonic() - job._started_at)

    def judge(self, job: BaseJob, reason: str, may_end_loop: bool) -> Steps[Verdict]:
        """Decide what a failure costs.

        A program that exits at its first failure never has a streak, so that one has a rule of
        its own. Otherwise a bad job would stop such workers for ever.
        """
        is_first = not self._judge.has_streak
        seconds = time.monotonic() - job._started_at
        failure = self._judge.describe(job._claimed, job._started_at, seconds, reason)
        doubt = self._judge.note_failure(failure)
        if doubt is None:
            return Verdict.CHARGE
        if is_first and may_end_loop:
            claimed, started_at = job._claimed, job._started_at
            return (yield from self._judge.weigh_fatal(claimed, started_at, self._count_held))
        verdict, pause = yield from self._judge.weigh(doubt, self._count_held)
        if verdict is not Verdict.CHARGE:
            self._pause = pause
        return verdict

    def back_off_millis(self, job: BaseJob) -> int:
        return self._judge.back_off_millis(job._claimed)

    def expect_job_in(self, seconds: float) -> None:
        self._campaign.expect_job_in(seconds)

    def pass_over(self, job: BaseJob) -> int:
        return self._judge.pass_over(job._claimed)

    def aside_millis(self, job: BaseJob) -> int:
        return self._judge.aside_millis(job._claimed)

    def after_failure(self) -> Steps[None]:
        """A process that was only passed the job has no next turn at which to pause or stop."""
        if self._pid != lifecycle.pid:
            yield from self._rest()

    def _count_held(self) -> int:
        return neighbours.count_running(id(self))

    def _rest(self) -> Steps[None]:
        pause, self._pause = self._pause, 0.0
        if pause:
            yield pause
        if self._judge.must_stop:
            raise self._judge.failing()


_unpickled: dict[bytes, JobLoop] = {}


def _unpickle(loop_id: bytes, options: Options, keep_going: bool) -> JobLoop:
    """Give a pool's worker one copy of a loop, so that its streak lasts from job to job."""
    loop = JobLoop(options, keep_going)
    loop._id, loop._pid = loop_id, None
    return _unpickled.setdefault(loop_id, loop)
