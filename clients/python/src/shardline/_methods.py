"""The methods that make one request, for both APIs. Each API adds only its way of waiting."""

from __future__ import annotations

import functools
from collections.abc import Callable
from typing import Any, Generic, TypeVar

from . import _claims, _operations, _wire
from ._call import Call, ignore
from ._claims import BaseJob, Claimed
from ._client import Client
from ._fields import Tuple, encode_pattern
from ._operations import Counts, Updated, check_name, lease_terms
from .updates import Update

J = TypeVar("J", bound=BaseJob)
F = TypeVar("F", bound=Callable[..., object])


class BaseSpace(Generic[J]):
    def __init__(self, client: Client, name: str) -> None:
        self.name = check_name("space", name)
        self._client = client

    def __repr__(self) -> str:
        return f"<Space {self.name!r} at {','.join(self._client.target.addresses)}>"

    def resume(self, claim_id: str) -> J:
        """Return the job whose `id` this is, to end or renew it from another process."""
        return self._job(_claims.parse_claim_id(claim_id))

    def _job(self, claimed: Claimed) -> J:
        raise NotImplementedError


def described_by(build: Callable[..., Call[Any]], method: F) -> F:
    """Make `help` show build's name, text and parameters for method."""
    functools.update_wrapper(method, build, ("__name__", "__qualname__", "__doc__"))
    return method


# Of a space.


def out(
    self: BaseSpace[Any], *fields: object, id: str | None = None, timeout: float | None = None
) -> Call[None]:
    """Write a tuple."""
    return _operations.out(self.name, fields, id).within(timeout)


def take(
    self: BaseSpace[Any], *pattern: object, id: str | None = None, timeout: float | None = None
) -> Call[Tuple]:
    """Remove a match for good and return it, waiting for one."""
    return _operations.match(self.name, _wire.IN, pattern, id).within(timeout)


def try_take(
    self: BaseSpace[Any], *pattern: object, id: str | None = None, timeout: float | None = None
) -> Call[Tuple | None]:
    """Remove a match and return it, or return None if there is none."""
    return _operations.probe(self.name, _wire.INP, pattern, id).within(timeout)


def take_many(
    self: BaseSpace[Any],
    *pattern: object,
    limit: int,
    id: str | None = None,
    timeout: float | None = None,
) -> Call[list[Tuple]]:
    """Remove from 1 to limit matches, waiting for the first."""
    return _operations.take_many(self.name, _wire.IN, pattern, limit, id).within(timeout)


def try_take_many(
    self: BaseSpace[Any],
    *pattern: object,
    limit: int,
    id: str | None = None,
    timeout: float | None = None,
) -> Call[list[Tuple]]:
    """Remove up to limit matches. The list is empty only if there is none."""
    return _operations.take_many(self.name, _wire.INP, pattern, limit, id).within(timeout)


def read(self: BaseSpace[Any], *pattern: object, timeout: float | None = None) -> Call[Tuple]:
    """Return a copy of a match, waiting for one."""
    return _operations.match(self.name, _wire.RD, pattern).within(timeout)


def try_read(
    self: BaseSpace[Any], *pattern: object, timeout: float | None = None
) -> Call[Tuple | None]:
    """Return a copy of a match, or None if there is none."""
    return _operations.probe(self.name, _wire.RDP, pattern).within(timeout)


def update(
    self: BaseSpace[Any], change: Update, *, id: str | None = None, timeout: float | None = None
) -> Call[Updated]:
    """Apply an `add`, `keep_max`, `keep_min` or `swap` in one atomic step."""
    return _operations.update(self.name, change, id).within(timeout)


def claim(
    self: BaseSpace[J],
    *pattern: object,
    lease: float | None = None,
    max_age: float | None = None,
    tries: int | None = None,
    detached: bool = False,
    id: str | None = None,
    timeout: float | None = None,
) -> Call[J]:
    """Hold a match until it is finished, released or failed, waiting for one.

    The job comes back lease seconds (10) after this process disconnects, or max_age
    seconds from now whatever happens. After tries failures (5) it is parked. A
    detached claim ignores the connection, and lasts for lease from each `renew`.
    """
    terms = lease_terms(lease, max_age, tries, detached)
    call = _claims.claim(self.name, encode_pattern(pattern), 1, terms, id)
    return call.then(lambda granted: self._job(granted[0])).within(timeout)


def claim_many(
    self: BaseSpace[J],
    *pattern: object,
    limit: int,
    lease: float | None = None,
    max_age: float | None = None,
    tries: int | None = None,
    detached: bool = False,
    id: str | None = None,
    timeout: float | None = None,
) -> Call[list[J]]:
    """Claim from 1 to limit matches, waiting for the first."""
    terms = lease_terms(lease, max_age, tries, detached)
    call = _claims.claim(self.name, encode_pattern(pattern), limit, terms, id)
    return call.then(lambda granted: list(map(self._job, granted))).within(timeout)


def count(self: BaseSpace[Any], *pattern: object, timeout: float | None = None) -> Call[Counts]:
    """Count the matches that are waiting, claimed and parked."""
    return _operations.count(self.name, pattern).within(timeout)


def wait(self: BaseSpace[Any], *pattern: object, timeout: float | None = None) -> Call[None]:
    """Return once no match is waiting, claimed or still being loaded."""
    return _operations.wait(self.name, pattern).within(timeout)


def spaces(
    self: BaseSpace[Any], *, timeout: float | None = None
) -> Call[dict[str, dict[str, int]]]:
    """Return each space's name and keys."""
    return _operations.spaces().within(timeout)


def status(self: BaseSpace[Any], *, timeout: float | None = None) -> Call[dict[str, Any]]:
    """Return the nodes and shards, as `shardline status --json` prints them."""
    return _operations.admin("status").within(timeout)


# Of a job.


def finish(self: BaseJob, *, id: str | None = None, timeout: float | None = None) -> Call[None]:
    """Write the job's results and end it, exactly once. Raises ClaimLost if too late."""
    return self._finish(id).then(ignore).within(timeout)


def release(self: BaseJob, *, id: str | None = None, timeout: float | None = None) -> Call[None]:
    """Hand the job back without counting a try."""
    return self._release(id).then(ignore).within(timeout)


def fail(
    self: BaseJob, reason: str, *, id: str | None = None, timeout: float | None = None
) -> Call[bool]:
    """Count a failed try, and return whether that parked the job."""
    return self._fail(reason, id).within(timeout)


def renew(self: BaseJob, *, timeout: float | None = None) -> Call[None]:
    """Start a detached claim's lease again."""
    return self._renew().within(timeout)
