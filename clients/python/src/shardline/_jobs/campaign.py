"""A loop's view of its bag: waiting for jobs, and knowing when the campaign is really done."""

from __future__ import annotations

import math
import time
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from functools import partial
from typing import NamedTuple

from .._log import warn
from .._requests import operations
from .._requests.fields import Tuple, as_fields, encode_pattern
from .._requests.operations import Counts, Fields, new_call
from .._transport import wire
from .._transport.call import Call, Steps, T, ignore, seconds
from .._transport.wire import Message
from ..errors import (
    Invalid,
    JobsLeft,
    NoJobs,
    NoSpace,
    Parked,
    PastUnknown,
    ShardlineError,
    Timeout,
    Unavailable,
    Unfinished,
)
from . import claims, survey
from .claims import Claimed
from .reads import Reads
from .retry import LONGEST_PAUSE, WAITS, insist, insist_on

FIRST_JOB_SECONDS = 30.0
PARKED_REMEDY = "`space.parked` gives their errors, and allow_parked=True accepts them"
COUNT_SECONDS = 5.0
_OWN_JOBS_SECONDS, _OWN_JOBS_POLL_SECONDS = 10.0, 0.2
_LOOK_AGAIN_SECONDS = 1.0
# How long a wait searches for jobs with the other kind of number.
_TWIN_SECONDS = 2.0
# A loop that is younger than this would feel a delay in asking whether it is done.
_YOUNG_SECONDS = 0.25

Stages = Fields | Sequence[Fields]
"""The pattern of an earlier stage, or several in any order."""


class Options(NamedTuple):
    space: str
    pattern: bytes
    terms: Message
    reads: Reads
    limit: float
    idle_timeout: float | None
    until_done: bool
    # The patterns of earlier stages.
    after: list[bytes]
    allow_parked: bool

    @property
    def patience(self) -> float | None:
        """How long a job may wait for its turn or its reads, lest that use up its maximum age."""
        if "max_age_ms" not in self.terms:
            return None
        return min(float(self.terms["max_age_ms"]) / 4000, wire.lease_seconds(self.terms))


def check_options(
    space: str,
    pattern: Fields,
    terms: Message,
    reads: Iterable[Fields],
    limit: int | None,
    idle_timeout: float | None,
    until_done: bool,
    after: Stages,
    allow_parked: bool,
) -> Options:
    if after and not until_done:
        raise Invalid("after= says when the loop is done, so it needs until_done=True")
    return Options(
        space,
        encode_pattern(pattern),
        terms,
        Reads(reads, pattern),
        math.inf if limit is None else operations.positive("limit", limit, 1 << 63),
        None if idle_timeout is None else seconds("idle_timeout", idle_timeout),
        until_done,
        _encode_stages(after),
        allow_parked,
    )


def wait(
    space: str, pattern: Fields, after: Stages, allow_parked: bool, timeout: float | None
) -> Steps[None]:
    """Return once no match is left, and no earlier stage could make one."""
    earlier, last = _encode_stages(after), encode_pattern(pattern)
    deadline = math.inf if timeout is None else time.monotonic() + seconds("timeout", timeout)
    # The count replaces an ID from before this wait, so that only a later emptying fails it.
    first = survey.count(space, last)
    first.timeout = _seconds_until(deadline)
    yield first
    space_id = first.request["space"]
    parked = yield from _bound(
        _await_end(space, [*earlier, last], allow_parked), space_id, deadline
    )
    now, twin = time.monotonic(), None
    with suppress(ShardlineError):  # The other bags' shards may be down.
        search_end = now + min(_TWIN_SECONDS, (deadline - now) / 2)
        twin = yield from _bound(survey.find_twin(space, last), space_id, search_end)
    _refuse_twin(last, twin)
    if parked:
        raise parked


def _bound(steps: Steps[T], space_id: int, deadline: float) -> Steps[T]:
    """Run steps with one deadline, in a space that must not be emptied meanwhile."""
    answer = None
    while True:
        try:
            step = steps.send(answer)
        except StopIteration as end:
            result: T = end.value
            return result
        if isinstance(step, Call):
            step.space, step.request["space"] = None, space_id
            step.timeout, step.follows_earlier_jobs = _seconds_until(deadline), True
        answer = yield step


def _await_end(space: str, stages: list[bytes], allow_parked: bool) -> Steps[Parked | None]:
    while True:
        yield new_call(space, _wait_request(stages[:-1], stages[-1]), ignore)
        try:
            if allow_parked or (yield from _is_all_finished(space, stages)):
                return None
        except Parked as parked:
            return parked


def _unbegun_of(pasts: dict[bytes, bool | None], last: bytes) -> dict[bytes, bool | None]:
    # Where the cluster cannot tell, the last stage's jobs speak for the stages that make them.
    begun = (True, None) if pasts.get(last, True) else (True,)
    return {stage: past for stage, past in pasts.items() if past not in begun}


def _no_jobs(space: str, stage: bytes, past: bool | None) -> NoJobs:
    where = f"{survey.describe(stage)} in the space {space!r}"
    advice = "check its values, and compare its types with the bags of `shardline status`"
    if past is None:
        return PastUnknown(
            f"no job matches {where}, and the cluster knows of none that ever has; {advice}"
        )
    return NoJobs(
        f"no job matched {where} within {FIRST_JOB_SECONDS:g} s, and none ever has; {advice}"
    )


def _refuse_twin(pattern: bytes, twin: Tuple | None) -> None:
    if twin is not None:
        raise JobsLeft(
            f"jobs such as {twin!r:.200} are still waiting, and differ from "
            f"{survey.describe(pattern)} only by int against float; "
            "write them with one type, or put shardline.ANY in that field"
        )


def _is_all_finished(space: str, stages: list[bytes]) -> Steps[bool]:
    """After a wait, raise Parked if a stage has parked jobs.

    Return False if one has work again, since that may be parked jobs which were just requeued.
    """
    parked, work = {}, 0
    for stage in dict.fromkeys(stages):
        counts: Counts = yield survey.count(space, stage)
        work += counts.waiting + counts.claimed
        if counts.parked:
            parked[stage] = counts.parked
    if parked:
        listed = ", ".join(f"{jobs} of {survey.describe(stage)}" for stage, jobs in parked.items())
        raise Parked(f"the campaign ended with parked jobs: {listed}; {PARKED_REMEDY}")
    return not work


def _wait_request(after: list[bytes], pattern: bytes) -> Message:
    return {"op": wire.WAIT, "pattern": pattern, **({"after": after} if after else {})}


def _seconds_until(deadline: float) -> float | None:
    return None if deadline == math.inf else max(0.0, deadline - time.monotonic())


def _encode_stages(after: Stages) -> list[bytes]:
    given = as_fields(after)
    is_one = bool(given) and not isinstance(given[0], (tuple, list))
    return [encode_pattern(stage) for stage in ([given] if is_one else given)]


class Campaign:
    """Follows "When a loop is done" in docs/reference/workers.md."""

    def __init__(self, options: Options) -> None:
        self.options = options
        self._began = time.monotonic()
        # The stages that are not yet known to have had a job.
        self._unbegun = [*options.after, options.pattern]
        self._not_idle_before = -math.inf
        # With until_done, the ID of the space from its first job on. Emptying it ends the campaign.
        self._space_id: int | None = None
        # Whether the last claim ended because all stages had begun and run out.
        self._has_seen_end = False
        # What the loop must raise for the jobs that were parked then.
        self.parked: Parked | None = None

    def expect_job_in(self, delay: float) -> None:
        """Keep the loop from counting as idle while a job that failed in it is delayed."""
        self._not_idle_before = max(self._not_idle_before, time.monotonic() + delay)

    def claim(self, most: int, terms: Callable[[], Message]) -> Steps[list[Claimed]]:
        """Wait for jobs. Return none if the loop is done or idle, which `check_end` confirms."""
        options = self.options
        idle_timeout = options.idle_timeout
        idle_at = max(time.monotonic(), self._not_idle_before)
        idle_at += math.inf if idle_timeout is None else idle_timeout
        self._has_seen_end = False
        troubled_at = None
        while True:
            try:
                granted = yield from self._claim_while_busy(most, terms, idle_at)
                if not (granted or (yield from self._confirm_end())):
                    continue
            except WAITS as error:
                if isinstance(error, Timeout) and not error.paused:
                    return []
                # Only the cluster can say that there is no job. Each claim that it leaves
                # unanswered keeps a slot, so they last longer and longer.
                troubled_at = troubled_at or time.monotonic()
                yield LONGEST_PAUSE
                idle_at = max(idle_at, 2 * time.monotonic() - troubled_at)
                continue
            except NoSpace:  # an emptied space has a new ID, and a dropped one fails the lookup
                yield from insist_on(partial(operations.lookup, options.space))
                if self._space_id is None:
                    continue
                self._has_seen_end = True
                return []
            if granted:
                self._unbegun = [stage for stage in self._unbegun if stage != options.pattern]
            self._has_seen_end = not granted and not self._unbegun
            if granted or not self._unbegun or time.monotonic() >= idle_at:
                return granted
            # The first jobs may have come since that answer, so a loop that finds them asks again.
            yield from self._await_first_jobs()

    def _claim_while_busy(
        self, most: int, terms: Callable[[], Message], idle_at: float
    ) -> Steps[list[Claimed]]:
        """Keep a claim waiting. With until_done, give it up once all stages have run out."""
        options, asked_at = self.options, time.monotonic()
        call = claims.claim(options.space, options.pattern, most, terms(), None, options.reads)
        if options.until_done:
            call.until_done = _wait_request(options.after, options.pattern)
            call.asks_at_once = not self._unbegun and asked_at - self._began < _YOUNG_SECONDS
        call.timeout = _seconds_until(idle_at)
        if self._space_id is not None:
            call.space, call.request["space"] = None, self._space_id
            call.until_done = {**(call.until_done or {}), "space": self._space_id}
        try:
            if (granted := (yield call)) and options.until_done:
                self._space_id = call.request["space"]
            return claims.without_stale_reads(granted, asked_at)
        except Timeout as error:
            if call.is_refused:
                raise
            raise Unavailable("the cluster has not answered the claim") from error

    def _confirm_end(self) -> Steps[bool]:
        """Look for parked jobs once all stages have run out. Return False if work has come."""
        options, self.parked = self.options, None
        look = partial(_is_all_finished, options.space, [*options.after, options.pattern])
        try:
            return options.allow_parked or (yield from insist(look))
        except Parked as parked:
            self.parked = parked
            return True

    def check_end(self) -> Steps[Counts | None]:
        """Raise if the campaign is not really done, and log how many jobs are parked."""
        yield from self._refuse_twins()
        if self.options.until_done and not self._has_seen_end:
            raise Unfinished("no job came within idle_timeout, but the campaign is not done")
        counts = yield from self.count()
        if counts is not None and counts.parked and not self.parked:
            pattern = survey.describe(self.options.pattern)
            warn(f"parked jobs of {pattern}: {counts.parked}; `space.parked` gives their errors")
        return counts

    def check_end_at_limit(self, running: int, patience: Callable[[], float]) -> Steps[None]:
        """Raise unless the loop's limit of jobs were the campaign's last.

        Up to `running` of them may not have ended. The program may begin those only after its
        loop, as `Pool.map` does, so this waits only a while to see whether they leave further jobs.
        """
        options, counts = self.options, (yield from self.count())
        began = time.monotonic()
        while counts and not counts.waiting + counts.delayed and 0 < counts.claimed <= running:
            if time.monotonic() - began >= min(_OWN_JOBS_SECONDS, patience()):
                if not options.after or (yield from self._has_run_out(options.after)):
                    return
                break
            yield _OWN_JOBS_POLL_SECONDS
            counts = yield from self.count()
        if not (
            counts
            and not counts.waiting + counts.claimed
            and (yield from self._has_run_out([*options.after, options.pattern]))
            and (yield from self._confirm_end())
        ):
            raise Unfinished("the limit of jobs was reached before the campaign was done")
        yield from self._refuse_twins()
        if self.parked:
            raise self.parked

    def _has_run_out(self, stages: list[bytes]) -> Steps[bool]:
        call = new_call(self.options.space, _wait_request(stages[:-1], stages[-1]), ignore)
        call.timeout = COUNT_SECONDS
        with suppress(*WAITS):
            yield call
            return True
        return False

    def count(self, timeout: float = COUNT_SECONDS) -> Steps[Counts | None]:
        """Count the campaign's jobs, or return None if the cluster does not answer."""
        call = survey.count(self.options.space, self.options.pattern)
        call.timeout = timeout
        try:
            counts: Counts = yield call
        except ShardlineError:
            return None
        return counts

    def _await_first_jobs(self) -> Steps[None]:
        """Note which stages have begun. If one has not, pause."""
        found = yield from insist(partial(survey.has_had_job, self.options.space, self._unbegun))
        expired = time.monotonic() - self._began >= FIRST_JOB_SECONDS
        pasts = _unbegun_of(dict(zip(self._unbegun, found, strict=True)), self.options.pattern)
        self._unbegun = list(pasts)
        if not self._unbegun:
            return
        yield from self._refuse_twins()
        if expired:
            # Parked jobs of an earlier stage may be why a later one has had none.
            raise self.parked or _no_jobs(self.options.space, *next(iter(pasts.items())))
        yield _LOOK_AGAIN_SECONDS

    def _refuse_twins(self) -> Steps[None]:
        options = self.options
        twin = yield from insist(partial(survey.find_twin, options.space, options.pattern))
        _refuse_twin(options.pattern, twin)
