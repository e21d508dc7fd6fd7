"""What blocking and asyncio jobs share: their results, and how they end."""

from __future__ import annotations

import base64
import os
import struct
import time
from collections.abc import Iterable
from contextlib import suppress
from typing import TYPE_CHECKING, NamedTuple

from . import _operations, _wire
from ._call import Call, Steps, T, ignore, seconds
from ._fields import Tuple, encode_tuple
from ._health import Verdict
from ._log import warn
from ._operations import Batch, Fields, new_call
from ._wire import ClaimID, Message
from .errors import (
    ClaimLost,
    Closed,
    DiskFull,
    Invalid,
    LoopError,
    OutcomeUnknown,
    Overloaded,
    Refused,
    ShardlineError,
    TooLarge,
    Unavailable,
)
from .updates import Update

if TYPE_CHECKING:
    from ._loop import JobLoop

# A job that has been lost this often beside others may be what killed their workers.
_SUSPECT_LOSSES = 2
_HAND_BACK_SECONDS = 2.0
_CLAIM_ID_LAYOUT = ">QIQ"


class Claimed(NamedTuple):
    """A claim as the node granted it."""

    space: int
    claim: ClaimID
    fields: Tuple = ()
    failures: int = 0
    losses: int = 0


def claim(
    space: str, pattern: bytes, limit: int, terms: Message, name: str | None
) -> Call[list[Claimed]]:
    request: Message = {"op": _wire.CLAIM, "pattern": pattern, "lease": terms}
    if limit != 1:
        request["max"] = _operations.positive("limit", limit, _wire.MAX_BATCH_CLAIMS)
    return new_call(space, request, granted, name)


def granted(reply: Message) -> list[Claimed]:
    jobs = zip(reply.get("claims", ()), _operations.with_history(reply), strict=True)
    losses = {note.get("index", 0): note.get("losses", 0) for note in reply.get("notes", ())}
    return [
        Claimed(reply["space"], claim_id, job.tuple, job.failures, losses.get(index, 0))
        for index, (claim_id, job) in enumerate(jobs)
    ]


def format_claim_id(claimed: Claimed) -> str:
    packed = struct.pack(_CLAIM_ID_LAYOUT, claimed.space, *claimed.claim)
    return base64.urlsafe_b64encode(packed).rstrip(b"=").decode()


def parse_claim_id(text: str) -> Claimed:
    try:
        space, shard, secret = struct.unpack(_CLAIM_ID_LAYOUT, base64.urlsafe_b64decode(text + "="))
    except (ValueError, TypeError, struct.error):
        raise Invalid(f"{text!r} is not a claim ID") from None
    return Claimed(space, (shard, secret))


def _is_jobs_fault(error: BaseException | None) -> bool:
    """Ctrl-C, exit, cancellation and the cluster's own troubles must not park a good job."""
    troubles = (Closed, DiskFull, LoopError, OutcomeUnknown, Overloaded, Unavailable)
    return isinstance(error, Exception) and not isinstance(error, troubles)


class BaseJob:
    """A claimed tuple, and the results that are written when it is finished."""

    tuple: Tuple
    """The job's fields. Empty for a job that came from `resume`."""
    failures: int
    """How many earlier tries failed."""

    def __init__(self, claimed: Claimed, loop: JobLoop | None = None, runner: int = 0) -> None:
        self.tuple = claimed.fields
        self.failures = claimed.failures
        self._claimed = claimed
        self._loop = loop
        self._started_at = time.monotonic()
        # The thread or task that has the job.
        self._runner = runner
        # The process whose `with` block will end the job.
        self._block_pid: int | None = None
        self._ended = False
        self._outs = Batch()
        self._updates: list[Message] = []

    def __repr__(self) -> str:
        return f"<{type(self).__name__} {self.tuple!r}>"

    @property
    def id(self) -> str:
        """The claim's ID, with which any client can end it. Keep it secret."""
        return format_claim_id(self._claimed)

    @property
    def _is_suspect(self) -> bool:
        return self._claimed.losses >= _SUSPECT_LOSSES

    def out(self, *fields: object) -> None:
        """Add a tuple to write when the job is finished."""
        self._add(encode_tuple(fields))

    def out_many(self, tuples: Iterable[Fields]) -> None:
        """Add several tuples to write when the job is finished. A refusal adds none."""
        encoded = [encode_tuple(fields) for fields in tuples]
        self._add(b"".join(encoded), len(encoded))

    def update(self, change: Update) -> None:
        """Add an `add`, `keep_max` or `keep_min` to apply when the job is finished."""
        self._check_open()
        message = _operations.update_message(change)
        if message["kind"] == _wire.SWAP or "initial" not in message:
            raise Invalid("a job's update must not fail or wait: give it initial=, and use no swap")
        if len(self._updates) == _wire.MAX_UPDATES:
            raise TooLarge(f"one job may have {_wire.MAX_UPDATES} updates")
        self._updates.append(message)

    def _add(self, encoded: bytes, count: int = 1) -> None:
        self._check_open()
        if not self._outs.has_room(len(encoded), count):
            raise TooLarge(f"one job's results may have {Batch.LIMITS}")
        self._outs.add(encoded, count)

    def _check_open(self) -> None:
        if self._ended:
            raise ClaimLost("the job has already ended")
        if self._block_pid not in (None, os.getpid()):
            raise Invalid(
                "another process is inside `with job:`, and would not see this result; "
                "return it to that process, or move `with job:` into this one"
            )

    def _request(self, op: int) -> Message:
        return {"op": op, "space": self._claimed.space, "claim": self._claimed.claim}

    def _note_end(self, reply: Message) -> bool:
        self._ended = True
        self._leave_loop()
        return bool(reply.get("changed"))

    def _note_finish(self, reply: Message) -> bool:
        if self._loop is not None:
            self._loop.note_finish(self)
        return self._note_end(reply)

    def _leave_loop(self) -> None:
        if self._loop is not None:
            self._loop.note_end(self)

    def _finish(self, name: str | None) -> Call[bool]:
        request = self._request(_wire.FINISH)
        if self._outs.count:
            request["tuples"] = bytes(self._outs.encoded)
        if self._updates:
            request["updates"] = list(self._updates)
        call = new_call(None, request, self._note_finish, name)
        if self._loop is not None and name is None:  # a name must be repeated with the same request
            self._loop.claim_next_with(self._claimed, call)
        return call

    def _release(self, name: str | None) -> Call[bool]:
        return new_call(None, self._request(_wire.RELEASE), self._note_end, name)

    def _fail(self, reason: object, name: str | None) -> Call[bool]:
        request = self._request(_wire.FAIL)
        text = str(reason).encode(errors="replace")[: _wire.MAX_ERROR_BYTES]
        request["error"] = text.decode(errors="ignore")
        return new_call(None, request, self._note_end, name)

    def _renew(self) -> Call[None]:
        return new_call(None, self._request(_wire.RENEW), ignore)

    def _fail_or_pass_over(
        self, reason: object, name: str | None, timeout: float | None, may_end_loop: bool = False
    ) -> Steps[bool]:
        """Fail the job, unless its loop doubts this machine. Return whether that parked it."""
        call, loop = self._fail(reason, name), self._loop
        # A name must be repeated with the same request.
        if loop is not None and name is None and not self._ended:
            verdict = yield from self._releasing_on_error(
                loop.judge(self, str(reason), may_end_loop)
            )
            if verdict is not Verdict.CHARGE:
                call = self._release(None)
        call.timeout = None if timeout is None else seconds("timeout", timeout)
        parked: bool = yield call
        if loop is not None:
            yield from loop.after_failure()
        return parked

    def _hand_back(self) -> Steps[None]:
        """Release the job on the way out, without waiting long or hiding the cause."""
        call = self._release(None)
        call.timeout = _HAND_BACK_SECONDS
        with suppress(ShardlineError):
            yield call
        self._leave_loop()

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
        self._block_pid, self._runner = os.getpid(), runner

    def _exit_block(self, error: BaseException | None) -> Steps[bool]:
        """End the job as its block ended, and return whether the loop goes on despite error."""
        keep_going = self._loop is not None and self._loop.options.keep_going
        # A forked child that leaves its parent's block must not end the job.
        ends_here = not self._ended and self._block_pid == os.getpid()
        try:
            if ends_here and error is None:
                yield from self._finish_block()
            elif ends_here and not _is_jobs_fault(error):
                yield from self._hand_back()
            elif ends_here:
                reason = f"{type(error).__name__}: {error}"
                with suppress(Refused, OutcomeUnknown, Unavailable):
                    yield from self._fail_or_pass_over(reason, None, None, not keep_going)
        finally:
            self._leave_loop()
        if not (keep_going and _is_jobs_fault(error)):
            return False
        warn(f"job {self.tuple!r:.200} failed", error)
        return True

    def _finish_block(self) -> Steps[None]:
        try:
            yield self._finish(None)
        except ShardlineError as failure:
            goes_on = yield from self._exit_block(failure)
            if not goes_on:
                raise
