"""What blocking and asyncio jobs share: their results, how they end, and the job loop."""

from __future__ import annotations

import base64
import os
import struct
import time
from collections.abc import Iterable
from typing import Any, NamedTuple

from . import _operations, _wire
from ._call import Call, ignore
from ._fields import Tuple, encode_pattern, encode_tuple
from ._log import warn
from ._operations import Batch, Fields, new_call
from ._wire import ClaimID, Message
from .errors import (
    ClaimLost,
    Closed,
    DiskFull,
    Invalid,
    OutcomeUnknown,
    Overloaded,
    TooLarge,
    Unavailable,
)
from .updates import Update

# A loop that asks for its next job within this long of ending one is prompt.
_PROMPT_SECONDS = 0.02
_HAND_BACK_SECONDS = 2.0
_CLAIM_ID_LAYOUT = ">QIQ"


class Claimed(NamedTuple):
    """A claim as the node granted it."""

    space: int
    claim: ClaimID
    fields: Tuple = ()
    failures: int = 0


def claim(
    space: str, pattern: bytes, limit: int, terms: Message, name: str | None
) -> Call[list[Claimed]]:
    request: Message = {"op": _wire.CLAIM, "pattern": pattern, "lease": terms}
    if limit != 1:
        request["max"] = _operations.positive("limit", limit, _wire.MAX_BATCH_CLAIMS)
    return new_call(space, request, _granted, name)


def _granted(reply: Message) -> list[Claimed]:
    jobs = zip(reply.get("claims", ()), _operations.with_history(reply), strict=True)
    return [Claimed(reply["space"], claim_id, job.tuple, job.failures) for claim_id, job in jobs]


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
    troubles = (Closed, DiskFull, OutcomeUnknown, Overloaded, Unavailable)
    return isinstance(error, Exception) and not isinstance(error, troubles)


class BaseJob:
    """A claimed tuple, and the results that are written when it is finished."""

    tuple: Tuple
    """The job's fields. Empty for a job that came from `resume`."""
    failures: int
    """How many earlier tries failed."""

    def __init__(self, claimed: Claimed, loop: JobLoop | None = None) -> None:
        self.tuple = claimed.fields
        self.failures = claimed.failures
        self._claimed = claimed
        self._loop = loop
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
        if self._loop is not None:
            self._loop.job_ended_at = time.monotonic()
        return bool(reply.get("changed"))

    def _finish(self, name: str | None) -> Call[bool]:
        request = self._request(_wire.FINISH)
        if self._outs.count:
            request["tuples"] = bytes(self._outs.encoded)
        if self._updates:
            request["updates"] = list(self._updates)
        call = new_call(None, request, self._note_end, name)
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

    # The `with` block.

    def _enter_block(self) -> None:
        self._block_pid = os.getpid()

    def _ends_here(self) -> bool:
        """A forked child that leaves its parent's `with` block must not end the job."""
        return not self._ended and self._block_pid == os.getpid()

    def _abort_block(self, error: BaseException) -> Call[bool]:
        if _is_jobs_fault(error):
            return self._fail(f"{type(error).__name__}: {error}", None)
        call = self._release(None)
        call.timeout = _HAND_BACK_SECONDS
        return call

    def _leave_block(self, error: BaseException | None) -> bool:
        """Return whether the loop goes on despite error."""
        if self._loop is None or not (self._loop.keep_going and _is_jobs_fault(error)):
            return False
        warn(f"job {self.tuple!r:.200} failed", error)
        return True


class JobLoop:
    """The state of one `jobs()` loop.

    A finish can claim the next job in the same round trip. That job must not sit here
    while other workers are idle, so it is asked for only when the loop has just shown
    that it comes straight back, and the engine releases it if the loop does not.
    """

    def __init__(
        self,
        space: str,
        pattern: Fields,
        terms: Message,
        limit: int | None,
        until_done: bool,
        keep_going: bool,
    ) -> None:
        self.keep_going = keep_going
        self.job_ended_at: float | None = None
        self.remaining = -1 if limit is None else _operations.positive("limit", limit, 1 << 63)
        self._space, self._pattern, self._terms = space, encode_pattern(pattern), terms
        self._until_done = until_done
        self._fields, self._worked = pattern, False
        self._pid = os.getpid()
        self._current: Claimed | None = None
        self._prompt = False
        self._spare: list[Message] = []

    def claim(self) -> Call[list[Claimed]]:
        call = claim(self._space, self._pattern, 1, self._terms, None)
        call.until_done = self._until_done
        return call

    def resume(self) -> list[Claimed]:
        """Note that the loop wants a job, and return the one that a finish claimed, if any."""
        ended_at, self.job_ended_at = self.job_ended_at, None
        self._prompt = ended_at is not None and time.monotonic() - ended_at < _PROMPT_SECONDS
        self._current = None
        if self._pid != os.getpid():
            self._pid, self._spare = os.getpid(), []
        try:
            return _granted(self._spare.pop())
        except IndexError:
            return []

    def start(self, claimed: Claimed) -> None:
        self._current = claimed
        self._worked = True
        self.remaining -= 1

    def note_done(self) -> None:
        """A pattern with one wrong type looks just like a finished campaign, so say so."""
        if not self._worked:
            shown = (f.__name__ if isinstance(f, type) else repr(f) for f in self._fields)
            warn(
                f"jobs({', '.join(shown)}) ended without a job. If you expected some, "
                "compare its types with the bags that `shardline status` lists."
            )

    def claim_next_with(self, claimed: Claimed, finish: Call[Any]) -> None:
        in_loop = claimed is self._current and self._pid == os.getpid()
        if self._prompt and in_loop and self.remaining != 0:
            self._current = None  # a finish that is tried again must not claim a second job
            finish.request["pattern"], finish.request["lease"] = self._pattern, self._terms
            finish.spare = self._spare

    def stop(self) -> Call[bool] | None:
        """Return the release of a job that was claimed ahead, if there is one."""
        for claimed in self.resume():
            call = BaseJob(claimed)._release(None)
            call.timeout = _HAND_BACK_SECONDS
            return call
        return None
