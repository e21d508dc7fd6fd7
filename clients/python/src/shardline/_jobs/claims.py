"""What blocking and asyncio jobs share: their results, and how they end."""

from __future__ import annotations

import base64
import builtins
import enum
import math
import struct
import time
import weakref
from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import partial
from operator import attrgetter
from typing import TYPE_CHECKING, NamedTuple

from .._log import warn
from .._requests import operations, schedule
from .._requests.fields import Tuple, decode_tuples, encode_pattern
from .._requests.operations import Fields, check_name, new_call
from .._saves import LAST_SAVE_SECONDS
from .._transport import lifecycle, wire
from .._transport.call import Call, Steps, T, ignore, seconds
from .._transport.lifecycle import Client
from .._transport.reasons import clip
from .._transport.retry import DROPS_JOB, LONGEST_PAUSE, WAITS, Doubt, insist, insist_on
from .._transport.wire import ClaimID, Message
from .._values import new_transfer
from ..errors import (
    ClaimLost,
    Closed,
    Invalid,
    Later,
    NoSpace,
    NoValue,
    OutcomeUnknown,
    Refused,
    ShardlineError,
    Timeout,
    TooLarge,
    Unavailable,
    from_code,
)
from ..updates import Update
from . import blame
from . import reads as _reads
from .health import Verdict
from .process_jobs import neighbours
from .reads import Answer, Reads
from .results import Results

if TYPE_CHECKING:
    from .._saves.direct import Saves
    from .._values.transfer import Source, Transfer
    from .loop import JobLoop

# A job that has been lost this often beside others may be what killed their workers.
_SUSPECT_LOSSES = 8
_HAND_BACK_SECONDS = 2.0
_LEFT_SECONDS = 0.2
# A claim that wins at its time-out has this much longer for its reads.
_LATE_READ_SECONDS = 1.0
_CLAIM_ID_LAYOUT = ">QIQ"


class _Way(enum.Enum):
    """How a job came to fail."""

    TOLD = "by `job.fail`"
    CAUGHT = "by an exception that its loop logs"
    RAISED = "by an exception that goes on, and may end the program"


class Claimed(NamedTuple):
    """A claim as the node granted it."""

    space: int
    claim: ClaimID
    fields: Tuple = ()
    failures: int = 0
    losses: int = 0
    # Empty if the node made none.
    reads: tuple[Answer, ...] = ()
    # The lease in seconds, or 0 if the claim is detached or named, and so can outlive its job.
    lease: float = 0
    priority: int = 0
    # The streak that last passed the job over, and when by `time.monotonic`.
    streak: int = 0
    passed_over_at: float = 0
    # What the note says of the job's last save.
    saved: Message | None = None
    # How many seconds after the request the node began the reads, at the least.
    waited: float = 0

    @property
    def identity(self) -> int:
        """The same for equal tuples, and different for 1, 1.0 and True."""
        return hash((self.space, repr(self.fields)))

    @property
    def is_suspect(self) -> bool:
        return self.losses >= _SUSPECT_LOSSES


def wanted(pattern: bytes, limit: int, terms: Message, reads: Reads | None) -> Message:
    """Return the keys with which a claim, a finish or a settle asks for jobs."""
    keys: Message = {"pattern": pattern, "lease": terms}
    if limit != 1:
        keys["max"] = operations.positive("limit", limit, wire.MAX_BATCH_CLAIMS)
    if reads is not None and reads.encoded:
        keys["reads"], keys["digests"] = reads.encoded, True
    return keys


def claim(
    space: str,
    pattern: bytes,
    limit: int,
    terms: Message,
    name: str | None,
    reads: Reads | None = None,
) -> Call[list[Claimed]]:
    request = {"op": wire.CLAIM, **wanted(pattern, limit, terms, reads)}
    return new_call(space, request, granted, name)


def claim_with_reads(
    space: str,
    pattern: Fields,
    limit: int,
    terms: Message,
    templates: Iterable[Fields],
    name: str | None,
    timeout: float | None,
) -> tuple[Call[list[Claimed]], Steps[list[Claimed]]]:
    """Return a claim, and steps that make it and any of its reads that the node left out."""
    reads = Reads(templates, pattern)
    call = claim(space, encode_pattern(pattern), limit, terms, name, reads)
    call.timeout = None if timeout is None else seconds("timeout", timeout)
    deadline = time.monotonic() + (math.inf if timeout is None else timeout) + _LATE_READ_SECONDS
    return call, _claim_and_read(space, call, reads, deadline)


def _claim_and_read(
    space: str, call: Call[list[Claimed]], reads: Reads, deadline: float
) -> Steps[list[Claimed]]:
    jobs: list[Claimed] = yield call
    try:
        if reads.encoded:
            yield from _complete_reads(space, call, jobs, reads, deadline)
    except BaseException:
        call.delivered = False
        raise
    call.delivered = True
    return jobs


def _complete_reads(
    space: str, call: Call[list[Claimed]], jobs: list[Claimed], reads: Reads, deadline: float
) -> Steps[None]:
    # The caller cannot renew detached claims that it has not got yet.
    terms = call.request["lease"]
    interval = wire.lease_seconds(terms) / 3 if terms.get("detached") else math.inf
    index, renew_at = 0, time.monotonic() + interval
    try:
        while index < len(jobs):
            job = jobs[index]
            try:
                until = min(deadline, renew_at)
                found = yield from reads.complete(space, job.fields, job.reads, until)
                jobs[index], index = job._replace(reads=found), index + 1
            except (Timeout, Unavailable):
                if deadline <= renew_at or time.monotonic() < renew_at:
                    raise
                yield from _renew_each(jobs, interval)
                renew_at = time.monotonic() + interval
    except GeneratorExit:  # nobody is left to run a step
        raise
    except BaseException as error:
        if "name" not in call.request:
            yield from _return_unstarted(jobs)
            if isinstance(error, (Timeout, Unavailable)):  # those promise that nothing changed
                raise OutcomeUnknown("a read got no answer, so the job was handed back") from error
        elif isinstance(error, ShardlineError):
            raise OutcomeUnknown(f"the claim stands for a retry, but a read: {error}") from error
        raise


def _return_unstarted(jobs: list[Claimed]) -> Steps[None]:
    """Put one claim's jobs back at the front of their bag, without waiting long."""
    groups = [{"end": wire.END_RETURN, "claims": [job.claim[1]]} for job in jobs]
    where = {"op": wire.SETTLE, "space": jobs[0].space, "shard": jobs[0].claim[0]}
    for start in range(0, len(groups), wire.MAX_SETTLE_GROUPS):
        call = Call({**where, "groups": groups[start : start + wire.MAX_SETTLE_GROUPS]}, ignore)
        call.timeout, call.must_be_sent = _HAND_BACK_SECONDS, True
        with suppress(ShardlineError):
            yield call


def _renew_each(jobs: list[Claimed], timeout: float) -> Steps[None]:
    """A renewal that fails is not reported, since the claim's next use will be refused too."""
    for job in jobs:
        call = BaseJob(job)._renew()
        call.timeout = timeout
        try:
            yield call
        except ClaimLost:
            continue
        except ShardlineError:
            return


def granted(reply: Message) -> list[Claimed]:
    claims = reply.get("claims")
    if not claims:
        return []
    space, lease, count = reply["space"], reply.get("lease", 0), len(claims)
    reads = _reads.decode(reply["reads"], count) if "reads" in reply else [()] * count
    jobs, priority, waited = [], reply.get("priority", 0), reply.get("waited_ms", 0) / 1000
    for index, fields in enumerate(decode_tuples(reply, count)):
        claimed = Claimed(space, claims[index], fields, 0, 0, reads[index], lease, priority)
        jobs.append(claimed._replace(waited=waited) if waited else claimed)
    for note in reply.get("notes", ()):
        index = note.get("index", 0)
        jobs[index] = jobs[index]._replace(
            failures=note.get("failures", 0), losses=note.get("losses", 0), saved=note.get("saved")
        )
        if "streak" in note:
            passed_over_at = (note.get("passed_over", 0) - reply["stamp_at_zero"]) / 1000
            jobs[index] = jobs[index]._replace(streak=note["streak"], passed_over_at=passed_over_at)
    return jobs


def without_stale_reads(jobs: list[Claimed], asked_at: float) -> list[Claimed]:
    """A reply may have been held up, as in a suspended process, so only its request dates it.

    The request's wait at its node is left out, or each job would add a read to a busy node's load.
    """
    return [
        job if _reads.is_fresh(asked_at + job.waited) else job._replace(reads=()) for job in jobs
    ]


def renew(claimed: Claimed) -> Call[None]:
    return Call({"op": wire.RENEW, "space": claimed.space, "claim": claimed.claim}, ignore)


def renew_alone(claimed: Claimed) -> Call[None]:
    """Tell the cluster that a suspect now runs alone, so that losing it costs a try."""
    request = {"op": wire.RENEW, "space": claimed.space, "claim": claimed.claim, "alone": True}
    return Call(request, ignore)


def finish_many(
    jobs: Iterable[BaseJob], tuples: Iterable[Fields], updates: Iterable[Update], name: str | None
) -> Call[None]:
    """Finish the jobs as one group, with their own results and then the ones given here."""
    group, shared, results = list(jobs), Results(), Results()
    operations.positive("the number of jobs", len(group), wire.MAX_BATCH_CLAIMS)
    space, (shard, _) = group[0]._claimed[:2]
    if any(job._claimed.space != space or job._claimed.claim[0] != shard for job in group):
        raise Invalid("jobs that are finished together must come from one claim_many")
    if len({job._claimed.claim for job in group}) < len(group):
        raise Invalid("a job is listed twice, which would write its results twice")
    shared.out_many(tuples)
    for change in updates:
        shared.update(change)
    if name is not None:
        check_name("id", name)
    were_open = [job for job in group if not job._is_sent]
    results._take_over(*group, shared)

    def note_finish(reply: Message) -> None:
        for refusal in reply.get("refusals", ()):
            for job in were_open:
                job._is_sent = False
            raise from_code(refusal["code"], refusal.get("message", ""))
        for job in group:
            job._note_finish(reply)

    ending = {
        "end": wire.END_FINISH,
        "claims": [job._claimed.claim[1] for job in group],
        "bytes": len(results._tuples),
        "updates": len(results._updates),
    }
    request = {"op": wire.SETTLE, "space": space, "shard": shard, "groups": [ending]}
    results._put_into(request)
    return new_call(None, request, note_finish, name)


def format_claim_id(claimed: Claimed) -> str:
    packed = struct.pack(_CLAIM_ID_LAYOUT, claimed.space, *claimed.claim)
    return base64.urlsafe_b64encode(packed).rstrip(b"=").decode()


def parse_claim_id(text: str) -> Claimed:
    try:
        space, shard, secret = struct.unpack(_CLAIM_ID_LAYOUT, base64.urlsafe_b64decode(text + "="))
    except (ValueError, TypeError, struct.error):
        raise Invalid(f"{text!r} is not a claim ID") from None
    return Claimed(space, (shard, secret))


class BaseJob(Results):
    """A claimed tuple, and the results that are written when it is finished."""

    tuple: Tuple
    """The job's fields. Empty for a job that came from `resume`."""
    failures: int
    """How many earlier tries failed."""
    priority: int
    """The job's own."""
    reads: Tuple
    """A tuple for each pattern of `reads=`. Outside a loop, it is None if nothing matched."""
    # It is set last, so a job whose construction was interrupted has none.
    _client: Client | None = None
    # The latest request that asked whether another process has ended the job.
    _inquiry: Call[None] | None = None
    # Why the job could not be given back, if that is because its space was emptied or dropped.
    _no_space: NoSpace | None = None
    # It is made on first use.
    _saves: Saves | None = None

    def __init__(
        self,
        claimed: Claimed,
        loop: JobLoop | None = None,
        runner: int = 0,
        client: Client | None = None,
    ) -> None:
        super().__init__()
        self.tuple = claimed.fields
        self.reads = claimed.reads
        self.failures = claimed.failures
        self.priority = claimed.priority
        self._claimed = claimed
        self._loop = loop
        self._started_at = time.monotonic()
        # The thread or task that has the job.
        self._runner = runner
        # The process whose `with` block will end the job.
        self._block_pid: int | None = None
        # Someone else may end the job once it has been pickled, forked or asked for its ID.
        self._is_handed_on = False
        self._forks_before = lifecycle.forks
        self._client = client

    def __getstate__(self) -> dict[str, object]:
        self._is_handed_on = True
        return self.__dict__ | {"_open_in": None, "_inquiry": None, "_saves": None}

    # Python swallows a Ctrl-C that comes inside a finalizer, so an ended job runs only native code.
    __del__ = property(attrgetter("_on_delete"))

    def _on_delete(self) -> None:
        neighbours.leave(id(self))  # Ctrl-C may have come between its end and that
        if self._client is None or self._ended:
            return
        if self._claimed.lease and not self._may_end_elsewhere:
            claimed, fate = self._claimed, partial(lifecycle.fate_of_dropped_job, self._started_at)
            self._client.note_dropped(claimed.claim, claimed.lease, repr(self.tuple), fate)

    def __repr__(self) -> str:
        return f"<{type(self).__name__} {self.tuple!r}>"

    @property
    def id(self) -> str:
        """The claim's ID, with which any client can end it. Keep it secret.

        Once it has been read, closing the space no longer releases the job.
        """
        self._is_handed_on = True
        if self._client is not None:
            self._client.hand_on(self._claimed.claim)
        return format_claim_id(self._claimed)

    @property
    def _may_end_elsewhere(self) -> bool:
        return self._is_handed_on or self._forks_before < lifecycle.forks

    def _leave_if_ended_elsewhere(self) -> None:
        """Ask the job's own cluster, without waiting for the answer.

        A job whose `with` block is in this process runs until that ends, even without its claim.
        """
        if self._client is None or not self._may_end_elsewhere or self._block_pid == lifecycle.pid:
            return
        if self._inquiry is not None and not self._inquiry.ended:
            return
        call, watched = self._renew(), weakref.ref(self)

        def answered() -> None:
            if isinstance(call.error, (*DROPS_JOB, Closed)) and (job := watched()):
                neighbours.leave(id(job))

        call.notify = answered
        try:
            self._client.link().submit(call)
        except Closed:
            neighbours.leave(id(self))
        self._inquiry = call

    def _prepare_put(
        self, source: Source, timeout: float | None
    ) -> builtins.tuple[Transfer, Callable[[], str]]:
        assert self._client is not None
        transfer = new_transfer(self._client, timeout)
        return transfer, partial(transfer.put, self._claimed.space, source, self._claimed.claim)

    def _own_saves(self) -> Saves:
        """A fork has its own, since it lacks the thread that sends them."""
        from .._saves.direct import Saves

        assert self._client is not None
        with self._shared_lock():
            if self._saves is None or self._saves.pid != lifecycle.pid:
                space, claim = self._claimed[:2]
                saved = self._claimed.saved
                self._saves = Saves(self._client, space, claim, saved, self._started_at)
            return self._saves

    def _saves_before_results(self) -> Saves:
        self._check_may_save()
        return self._own_saves()

    def _prepare_fetch(self) -> builtins.tuple[Saves, Transfer]:
        assert self._client is not None
        if not self.tuple:
            raise Invalid("a job that came from `resume` does not know its last save")
        return self._own_saves(), new_transfer(self._client, None)

    def _flush_saves(self, timeout: float | None) -> Steps[None]:
        """Store the newest state before the job goes back, or puts a value that is not for it."""
        if self._saves is not None and self._saves.pid == lifecycle.pid:
            yield from self._saves.flush(timeout)

    def _request(self, op: int) -> Message:
        return {"op": op, "space": self._claimed.space, "claim": self._claimed.claim}

    def _note_end(self, reply: Message) -> bool:
        self._close()
        if self._saves is not None and self._saves.pid == lifecycle.pid:
            self._saves.end()
        self._leave_loop()
        vars(self)["_on_delete"] = int
        return bool(reply.get("changed"))

    def _note_finish(self, reply: Message) -> bool:
        if self._loop is not None:
            self._loop.note_finish(self)
        return self._note_end(reply)

    def _leave_loop(self) -> None:
        if self._loop is not None:
            self._loop.note_end(self)

    def _finish(self, name: str | None) -> Call[bool]:
        request = self._request(wire.FINISH)
        if name is not None:
            check_name("id", name)
        self._put_into(request)
        call = new_call(None, request, self._note_finish, name)
        if self._loop is not None and name is None:  # a name must be repeated with the same request
            self._loop.claim_next_with(self._claimed, call)
        return call

    def _finish_patiently(self, name: str | None, timeout: float | None = None) -> Steps[None]:
        """A loop's job keeps its results for as long as the cluster cannot take them."""

        def attempt() -> Steps[None]:
            call = self._finish(name)
            call.timeout = None if timeout is None else seconds("timeout", timeout)
            yield call

        is_patient, doubt = self._loop is not None and timeout is None, Doubt()
        try:
            yield from insist(attempt, doubt=doubt) if is_patient else attempt()
        except ClaimLost as lost:
            if (error := doubt.explain(lost)) is lost:
                raise
            self._note_end({})
            raise error from None  # its results are stored, or it will run again

    def _release(self, name: str | None, delay: float = 0) -> Call[bool]:
        return self._give_back(self._request(wire.RELEASE), name, delay)

    def _fail(self, reason: object, name: str | None, delay: float = 0) -> Call[bool]:
        request = self._request(wire.FAIL)
        request["error"] = clip(reason)
        return self._give_back(request, name, delay)

    def _give_back(self, request: Message, name: str | None, delay: float) -> Call[bool]:
        call = new_call(None, request, self._note_end, name)
        if delay != 0:
            request["delay_ms"] = schedule.delay_millis(delay)
        return call

    def _renew(self) -> Call[None]:
        return new_call(None, self._request(wire.RENEW), ignore)

    def _fail_or_pass_over(
        self,
        reason: object,
        name: str | None,
        timeout: float | None,
        way: _Way = _Way.TOLD,
        delay: float = 0,
        is_last_try: bool = False,
    ) -> Steps[bool]:
        """Fail the job, unless its loop doubts this machine. Return whether that parked it."""
        call, loop = self._fail(reason, name, delay), self._loop
        yield from self._flush_saves(timeout)
        if is_last_try:
            call.request["park"] = True
        # A name must be repeated with the same request.
        if loop is not None and name is None and not self._ended:
            verdict = yield from self._releasing_on_error(
                loop.judge(self, str(reason), may_end_loop=way is _Way.RAISED)
            )
            if verdict is not Verdict.CHARGE:
                call = self._release(None, delay)
                call.request["streak"] = loop.pass_over(self)
            elif way is _Way.CAUGHT:
                call.request["delay_ms"] = loop.back_off_millis(self)
            if aside := loop.aside_millis(self):
                call.request["delay_ms"] = max(aside, call.request.get("delay_ms", 0))
        call.timeout = None if timeout is None else seconds("timeout", timeout)
        call.must_be_sent = way is not _Way.TOLD
        parked: bool
        if loop is None or timeout is not None:
            parked = yield call
        else:
            parked = yield from insist_on(call.anew)
        if loop is not None:
            yield from loop.after_failure()
        return parked

    def _hand_back(self, cause: BaseException | None = None) -> Steps[None]:
        """Release the job on the way out, without waiting long or hiding the cause.

        The cluster counts a job's cancellations, and takes all but the first few for failures.
        """
        call = self._release(None)
        if cause is not None and blame.is_cancellation(cause):
            call.request |= {"interrupted": True, "error": blame.describe(cause)}
        call.timeout, call.must_be_sent = _HAND_BACK_SECONDS, True
        try:
            yield from self._flush_saves(LAST_SAVE_SECONDS)
            yield call
        except WAITS as error:
            warn(f"job {self.tuple!r:.200} stays claimed until it can be handed back: {error}")
        except NoSpace as error:
            self._no_space = error
        except ShardlineError:
            pass
        self._leave_loop()

    def _leave_to_others(self) -> Steps[None]:
        """Put an unstarted job back at the front of its bag, and give others time to take it."""
        yield from self._releasing_on_error(_return_unstarted([self._claimed]))
        self._note_end({})
        yield _LEFT_SECONDS

    def _releasing_on_error(self, steps: Steps[T]) -> Steps[T]:
        try:
            return (yield from steps)
        except GeneratorExit:  # nobody is left to run a step
            raise
        except BaseException:
            yield from self._hand_back()
            raise

    # The `with` block.

    def _enter_block(self, runner: int) -> None:
        self._block_pid = lifecycle.pid
        if not self._ended:
            self._open_in = lifecycle.pid
        if runner != self._runner:
            self._runner = runner
            neighbours.move(id(self), runner)

    def _exit_block(self, error: BaseException | None) -> Steps[bool]:
        """End the job as its block ended, and return whether the loop goes on despite error."""
        if isinstance(error, Later):
            yield from self._say_later(error)
            return self._loop is not None
        keeps_going = error is not None and self._loop is not None and self._loop.keep_going
        is_trouble = self._is_clusters_fault(error)
        goes_on = keeps_going and (is_trouble or blame.is_jobs_error(error))
        # A forked child that leaves its parent's block must not end the job.
        ends_here = not self._ended and self._block_pid == lifecycle.pid
        try:
            if ends_here and error is None:
                yield from self._finish_block()
            elif ends_here and error is not None:
                yield from self._fail_block(error, goes_on)
        finally:
            if not self._ended:
                self._leave_loop()
        if goes_on and self._no_space and self._loop and self._loop.options.until_done:
            raise self._no_space
        if goes_on and is_trouble:
            warn(f"job {self.tuple!r:.200} goes back at no cost: {error}")
            yield LONGEST_PAUSE
        elif goes_on:
            warn(f"job {self.tuple!r:.200} failed", error)
        return goes_on

    def _is_clusters_fault(self, error: BaseException | None) -> bool:
        """A time-out or a doubtful error is, if the job's own client has met trouble in its run."""
        client = self._client
        if client is None or client.closed:
            return isinstance(error, blame.TROUBLES)
        if isinstance(error, TimeoutError) or blame.is_doubtful(error):
            nodes = [*client.target.addresses, *client.book.read()]
            has_met_trouble = client.link().troubled_at >= self._started_at
            return has_met_trouble or blame.shows_trouble(error, nodes)
        return isinstance(error, blame.TROUBLES)

    def _say_later(self, later: Later) -> Steps[None]:
        try:
            if not self._ended and self._block_pid == lifecycle.pid:
                call = self._release(None)
                call.request |= {"later": True, "delay_ms": later._millis}
                call.must_be_sent = True
                if self._loop is not None:
                    self._loop.expect_job_in(later._millis / 1000)
                with suppress(ClaimLost):
                    yield from self._flush_saves(None)
                    yield from insist_on(call.anew)
        finally:
            if not self._ended:
                self._leave_loop()

    def _fail_block(self, error: BaseException, goes_on: bool) -> Steps[None]:
        timeout = None
        if not blame.is_jobs_error(error) or self._is_clusters_fault(error):
            timeout = _HAND_BACK_SECONDS
            if not blame.is_failed_exit(error):
                yield from self._hand_back(error)
                return
        if isinstance(error, (ClaimLost, NoValue)) and (yield from self._is_lost()):
            # A full disk may have taken the job back, which says nothing about this machine.
            yield from self._hand_back()
            return
        way = _Way.CAUGHT if goes_on else _Way.RAISED
        try:
            yield from self._fail_or_pass_over(
                blame.describe(error), None, timeout, way, is_last_try=isinstance(error, TooLarge)
            )
        except NoSpace as refusal:
            self._no_space = refusal
        except (Refused, OutcomeUnknown, Timeout, Unavailable):
            pass

    def _is_lost(self) -> Steps[bool]:
        call = self._renew()
        call.timeout = _HAND_BACK_SECONDS
        try:
            yield call
        except ShardlineError as error:
            return isinstance(error, ClaimLost)
        return False

    def _finish_block(self) -> Steps[None]:
        try:
            yield from self._finish_patiently(None)
        except ShardlineError as failure:
            # What follows the block may rely on the finish, unless the program chose to keep going.
            loop = self._loop
            if loop and isinstance(failure, ClaimLost) and (failure.taken_back or loop.keep_going):
                fate = "was taken back" if failure.taken_back else "has lost its claim"
                warn(f"job {self.tuple!r:.200} {fate}, so its results were dropped")
                return
            goes_on = yield from self._exit_block(failure)
            if not goes_on:
                raise
