"""Listing who holds which jobs, and taking them back."""

from __future__ import annotations

from collections.abc import Iterable
from dataclasses import dataclass, field
from itertools import groupby

from .._transport import wire
from .._transport.call import Call, Steps, seconds
from .._transport.wire import Message
from ..errors import Invalid
from .fields import Tuple, encode_pattern
from .operations import Fields, many, new_call
from .progress import Progress


@dataclass(frozen=True)
class HeldJob:
    """A claimed job. age is in seconds, and tries counts the failed ones and this one.

    host and process are None if no node knows them. gone says that the worker is connected to
    no node, so that the claim is running out. save_age, in seconds, and save_size, in bytes, are
    those of the job's last save, and None if it has none. tag is the worker's, and save_tag that of
    the worker which saved.
    """

    tuple: Tuple
    host: str | None
    process: int | None
    age: float
    tries: int
    priority: int
    detached: bool
    gone: bool
    save_age: float | None
    save_size: int | None
    tag: str | None
    save_tag: str | None
    _space: int = field(repr=False)
    _claim: wire.ClaimID = field(repr=False)


class Listing:
    """Until `done`, run `next_page`. Later pages stay in the first one's space."""

    def __init__(self, space: str, pattern: Fields) -> None:
        self.done = False
        self._space = space
        self._request: Message = {"op": wire.HELD, "pattern": encode_pattern(pattern)}

    def next_page(self) -> Call[list[HeldJob]]:
        name = None if "space" in self._request else self._space
        return new_call(name, dict(self._request), self._read)

    def _read(self, reply: Message) -> list[HeldJob]:
        self.done = "cursor" not in reply
        self._request.update(space=reply["space"], cursor=reply.get("cursor"))
        return [
            HeldJob(
                fields,
                claim.get("host"),
                claim.get("process"),
                claim.get("age_ms", 0) / 1000,
                claim.get("failures", 0) + 1,
                claim.get("priority", 0),
                claim.get("detached", False),
                claim.get("gone", False),
                claim.get("save_age_ms", 0) / 1000 if claim.get("has_save") else None,
                claim.get("save_bytes", 0) if claim.get("has_save") else None,
                claim.get("tag"),
                claim.get("save_tag"),
                reply["space"],
                (claim.get("shard", 0), claim.get("secret", 0)),
            )
            for fields, claim in zip(many(reply), reply.get("held", ()), strict=True)
        ]


def take_back(jobs: HeldJob | Iterable[HeldJob], timeout: float | None) -> Steps[int]:
    listed = list(jobs) if isinstance(jobs, Iterable) else [jobs]
    if not all(isinstance(job, HeldJob) for job in listed):
        raise Invalid("only a job that held() has listed can be taken back")
    limit = None if timeout is None else seconds("timeout", timeout)
    with Progress("jobs were taken back") as taken:
        for (space, shard), alike in groupby(listed, lambda job: (job._space, job._claim[0])):
            groups = [{"end": wire.END_TAKE_BACK, "claims": [job._claim[1]]} for job in alike]
            for start in range(0, len(groups), wire.MAX_SETTLE_GROUPS):
                some = groups[start : start + wire.MAX_SETTLE_GROUPS]
                request = {"op": wire.SETTLE, "space": space, "shard": shard, "groups": some}
                call = Call(request, lambda reply: len(reply.get("refusals", ())))
                call.timeout = limit
                ended: int = yield call
                taken.count += len(some) - ended
    return taken.count
