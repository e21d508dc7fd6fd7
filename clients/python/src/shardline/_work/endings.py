"""The requests that end a supervisor's claims."""

from __future__ import annotations

from collections.abc import Iterator, Sequence

from .._jobs.claims import Claimed
from .._jobs.retry import Doubt, insist_on
from .._transport import wire
from .._transport.call import Call, Steps
from .._transport.wire import Message
from .held import Held, Place

# A generous guess at the bytes that a finish takes beside its results.
_FINISH_BYTES = 256


def results_size(tuples: bytes, updates: Sequence[Message]) -> int:
    size = _FINISH_BYTES + len(tuples)
    for update in updates:
        size += wire.update_size(update)
    return size


def batches(jobs: list[Held]) -> Iterator[list[Held]]:
    """Split finished jobs of one shard into runs that each fit one settle."""
    first = size = updates = 0
    for index, job in enumerate(jobs):
        size, updates = size + job.size, updates + len(job.updates)
        is_full = size > wire.SAFE_BYTES or updates > wire.MAX_SETTLE_UPDATES
        if index > first and (is_full or index - first == wire.MAX_SETTLE_GROUPS):
            yield jobs[first:index]
            first, size, updates = index, job.size, len(job.updates)
    yield jobs[first:]


def finish_each(place: Place, jobs: list[Held]) -> Message:
    groups = [
        {
            "end": wire.END_FINISH,
            "claims": (job.claimed.claim[1],),
            "bytes": len(job.tuples),
            "updates": len(job.updates),
        }
        for job in jobs
    ]
    return {
        **_settle(place, groups),
        "tuples": b"".join([job.tuples for job in jobs]),
        "updates": [update for job in jobs for update in job.updates],
    }


def return_each(jobs: list[Held]) -> Message:
    groups = [{"end": wire.END_RETURN, "claims": (job.claimed.claim[1],)} for job in jobs]
    return _settle(jobs[0].place, groups)


def finish_one(job: Held) -> Message:
    return {**end_one(wire.FINISH, job.claimed), "tuples": job.tuples, "updates": job.updates}


def end_one(op: int, claimed: Claimed) -> Message:
    return {"op": op, "space": claimed.space, "claim": claimed.claim}


def send(request: Message, doubt: Doubt | None = None) -> Steps[Message]:
    """Make a request, and repeat it for as long as its errors will pass."""
    return insist_on(lambda: Call(dict(request), dict), doubt)


def _settle(place: Place, groups: Sequence[Message]) -> Message:
    space, shard = place
    return {"op": wire.SETTLE, "space": space, "shard": shard, "groups": groups}
