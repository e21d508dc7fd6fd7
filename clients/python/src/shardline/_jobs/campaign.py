"""A loop's view of its bag: waiting for jobs, and asking whether the campaign is over."""

from __future__ import annotations

import math
import time
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from functools import partial
from typing import NamedTuple

from .._log import warn
from .._requests import operations
from .._requests.fields import as_fields, encode_pattern
from .._requests.operations import Counts, Fields, new_call
from .._transport import wire
from .._transport.call import Call, Steps, ignore, millis, seconds
from .._transport.retry import LONGEST_PAUSE, WAITS, insist_on
from .._transport.wire import Message
from ..errors import (
    Invalid,
    NoJobs,
    NoSpace,
    Parked,
    ShardlineError,
    Timeout,
    Unavailable,
    Unfinished,
    VersionMismatch,
)
from . import claims, survey, verdict
from .claims import Claimed
from .reads import Reads

FIRST_JOB_SECONDS = 30.0
COUNT_SECONDS = 5.0
# How long a wait searches for jobs with the other kind of number, whose shards may be down.
_SEARCH_SECONDS = 2.0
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
    allow_empty: bool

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
    allow_empty: bool,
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
        bool(allow_parked),
        bool(allow_empty),
    )


def wait(
    space: str,
    pattern: Fields,
    after: Stages,
    allow_parked: bool,
    allow_empty: bool,
    timeout: float | None,
) -> Steps[None]:
    """Return once no match is left, and no earlier stage could make one."""
    earlier, last = _encode_stages(after), encode_pattern(pattern)
    deadline = math.inf if timeout is None else time.monotonic() + seconds("timeout", timeout)
    # The count replaces an ID from before this wait, so that only a later emptying fails it.
    first = survey.count(space, last)
    first.timeout = _seconds_until(deadline)
    yield first
    request = verdict.request(
        last,
        earlier,
        allow_parked=bool(allow_parked),
        allow_empty=bool(allow_empty),
        search_ms=max(1, millis(min(_SEARCH_SECONDS, (deadline - time.monotonic()) / 2))),
    )
    for asks_for_links in (True, False):
        judging = {**request["judging"], "asks_for_links": asks_for_links}
        call = Call({**request, "judging": judging, "space": first.request["space"]}, dict)
        call.timeout, call.follows_earlier_jobs = _seconds_until(deadline), True
        reply = yield call
        if not (links := verdict.links_in(reply)):
            break
        warn(links)
    verdict.check(reply)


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
        self._first_jobs_by = self._began + FIRST_JOB_SECONDS
        self._not_idle_before = -math.inf
        # With until_done, the ID of the space from its first job on. Emptying it ends the campaign.
        self._space_id: int | None = None
        # The ID of the space that knows the loop's earlier stages.
        self._linked_in: int | None = None
        # Whether the last claim ended because the campaign has.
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
                yield from self._link_stages()
                return (yield from self._claim_while_busy(most, terms, idle_at))
            except WAITS as error:
                is_late = isinstance(error, Timeout) and not error.paused
                if is_late and not (yield from self._is_job_waiting()):
                    return []
                # Only the cluster can say that there is no job. Each claim that it leaves
                # unanswered keeps a slot, so they last longer and longer.
                troubled_at = troubled_at or time.monotonic()
                yield LONGEST_PAUSE
                idle_at = max(idle_at, 2 * time.monotonic() - troubled_at)
                continue
            except NoSpace:  # an emptied space has a new ID, and a dropped one fails the lookup
                yield from insist_on(partial(operations.lookup, options.space))
                if self._space_id is not None:
                    self._has_seen_end = True
                    return []
                self._linked_in, self._first_jobs_by = None, time.monotonic() + FIRST_JOB_SECONDS

    def _is_job_waiting(self) -> Steps[bool]:
        """A claim also times out while a rate keeps the jobs back."""
        request = {"op": wire.RDP, "pattern": self.options.pattern}
        try:
            reply = yield from insist_on(lambda: new_call(self.options.space, dict(request), dict))
        except NoSpace:  # The next claim meets that too.
            return True
        return bool(reply.get("tuples") or reply.get("paused"))

    def _link_stages(self) -> Steps[None]:
        """Name the earlier stages before the first claim, so that later ones wait for them too."""
        options = self.options
        if options.after and self._linked_in is None:
            request = {"op": wire.LINK_STAGE, "pattern": options.pattern, "after": options.after}
            call = new_call(options.space, request, ignore)
            try:
                yield call
                self._linked_in = call.request["space"]
            except VersionMismatch:
                pass  # The cluster is still being upgraded.
            except Invalid as error:
                # A node of 0.5 does not know the request. The verdict will say that it is too old.
                if "unknown operation" not in str(error):
                    raise

    def _claim_while_busy(
        self, most: int, terms: Callable[[], Message], idle_at: float
    ) -> Steps[list[Claimed]]:
        """Keep a claim waiting. With until_done, give it up at the cluster's verdict."""
        options, asked_at = self.options, time.monotonic()
        call = claims.claim(options.space, options.pattern, most, terms(), None, options.reads)
        call.timeout = _seconds_until(idle_at)
        if options.until_done:
            call.until_done = self._request_verdict()
            is_young = asked_at - self._began < _YOUNG_SECONDS
            call.asks_at_once = is_young and self._space_id is not None
            if space_id := self._space_id or self._linked_in:
                call.space, call.request["space"] = None, space_id
                call.until_done["space"] = space_id
        try:
            granted = yield call
        except Timeout as error:
            if call.is_refused:
                raise
            raise Unavailable("the cluster has not answered the claim") from error
        if granted and options.until_done:
            self._space_id = call.request["space"]
        elif not granted and call.companion and call.companion.reply:
            self._hear_verdict(call.companion.reply, call.troubled_at)
        return claims.without_stale_reads(granted, asked_at)

    def _request_verdict(self) -> Message:
        options = self.options
        return verdict.request(
            options.pattern,
            options.after,
            allow_parked=options.allow_parked,
            allow_empty=options.allow_empty,
            expects_jobs=True,
            first_job_ms=millis(_seconds_until(self._first_jobs_by) or 0),
            has_claimed=self._space_id is not None,
        )

    def _hear_verdict(self, reply: Message, troubled_at: float) -> None:
        """Keep parked jobs for later, since a broken worker is the graver error."""
        try:
            verdict.check(reply)
        except Parked as parked:
            self.parked = parked
        except NoJobs as error:
            if troubled_at + FIRST_JOB_SECONDS <= self._first_jobs_by:
                raise
            self._first_jobs_by = troubled_at + FIRST_JOB_SECONDS
            raise Unavailable("the cluster's trouble may have held up the first job") from error
        self._has_seen_end = True

    def check_end(self) -> Steps[Counts | None]:
        """Raise if the campaign is not really done, and log how many jobs are parked."""
        if not self._has_seen_end:
            search = verdict.request(self.options.pattern, [], only_searches=True)
            yield from insist_on(lambda: new_call(self.options.space, dict(search), verdict.check))
            if self.options.until_done:
                raise Unfinished("no job came within idle_timeout, but the campaign is not done")
        counts = yield from self.count()
        if counts is not None and counts.parked and not self.parked:
            pattern = survey.describe(self.options.pattern)
            warn(f"parked jobs of {pattern}: {counts.parked}; `space.parked` gives their errors")
        return counts

    def check_end_at_limit(self) -> Steps[None]:
        """Raise unless the loop's limit of jobs were the campaign's last, and have all ended."""
        counts = yield from self.count()
        if counts is not None and not counts.waiting + counts.claimed:
            call = new_call(self.options.space, self._request_verdict(), verdict.check)
            call.timeout = COUNT_SECONDS
            with suppress(*WAITS):
                yield call
                return
        raise Unfinished(
            "the limit of jobs was reached before the campaign was done; if a pool still runs "
            "them, leave until_done out, and call `wait` after the pool has ended"
        )

    def count(self, timeout: float = COUNT_SECONDS) -> Steps[Counts | None]:
        """Count the campaign's jobs, or return None if the cluster does not answer."""
        call = survey.count(self.options.space, self.options.pattern)
        call.timeout = timeout
        try:
            counts: Counts = yield call
        except ShardlineError:
            return None
        return counts
