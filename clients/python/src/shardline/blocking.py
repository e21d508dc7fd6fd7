"""The blocking API. docs/python.md is its manual."""

from __future__ import annotations

import threading
from collections.abc import Callable, Generator, Iterable, Iterator, Mapping
from contextlib import suppress
from typing import Any, Concatenate, ParamSpec, TypeVar

from . import _methods, _operations, _wire
from ._call import Call
from ._claims import BaseJob, Claimed, JobLoop
from ._client import Client
from ._dial import Addresses, Path, find_target
from ._engine import SETTLE_SECONDS
from ._fields import Tuple
from ._methods import BaseSpace
from ._operations import Fields, ParkedJob, lease_terms
from .errors import ShardlineError, Timeout

T = TypeVar("T")
P = ParamSpec("P")
Owner = TypeVar("Owner")


def _blocking(
    build: Callable[Concatenate[Owner, P], Call[T]],
) -> Callable[Concatenate[Owner, P], T]:
    def method(self: Any, /, *args: P.args, **kwargs: P.kwargs) -> T:
        result: T = self._run(build(self, *args, **kwargs))
        return result

    return _methods.described_by(build, method)


def connect(
    addresses: Addresses = None,
    *,
    space: str = "default",
    token: str | None = None,
    credentials: Path = None,
    timeout: float | None = 10.0,
) -> Space:
    """Connect to a cluster and return one of its spaces.

    addresses are "host:port" strings, in a list or joined by commas. What is not given
    comes from SHARDLINE_ADDR, SHARDLINE_TOKEN and the connection file that credentials or
    SHARDLINE_CREDENTIALS names; the last resort is 127.0.0.1:7400. timeout covers only
    this first connection.
    """
    opened = Space(Client(find_target(addresses, token, credentials)), space)
    try:
        opened._run(_operations.greeting(space), timeout)
    except BaseException:
        opened.close()
        raise
    return opened


class Space(BaseSpace["Job"]):
    """A tuple space. It is safe to share among threads, to fork and to pickle.

    A pattern's fields are values, or the wildcards int, float, str, bytes, bool and ANY.
    Without a timeout, which is in seconds, a call outlasts any outage. An id names a
    request so that any process can repeat it, at any time, and it takes effect once.
    """

    out = _blocking(_methods.out)
    take = _blocking(_methods.take)
    try_take = _blocking(_methods.try_take)
    take_many = _blocking(_methods.take_many)
    try_take_many = _blocking(_methods.try_take_many)
    read = _blocking(_methods.read)
    try_read = _blocking(_methods.try_read)
    update = _blocking(_methods.update)
    claim = _blocking(_methods.claim)
    claim_many = _blocking(_methods.claim_many)
    count = _blocking(_methods.count)
    wait = _blocking(_methods.wait)
    spaces = _blocking(_methods.spaces)
    status = _blocking(_methods.status)

    def __enter__(self) -> Space:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Hand back held jobs and disconnect, for every space of this connection."""
        self._client.close()

    def out_many(
        self, tuples: Iterable[Fields], *, id: str | None = None, timeout: float | None = None
    ) -> None:
        """Write many tuples. They need not all appear at once; timeout is for each 4 MiB."""
        for call in _operations.out_many(self.name, tuples, id):
            self._run(call, timeout)

    def jobs(
        self,
        *pattern: object,
        until_done: bool = False,
        idle_timeout: float | None = None,
        limit: int | None = None,
        keep_going: bool = False,
        lease: float | None = None,
        max_age: float | None = None,
        tries: int | None = None,
    ) -> Generator[Job, None, None]:
        """Claim one match after another, waiting for more.

        until_done ends the loop once no match is waiting or claimed, idle_timeout after
        that many seconds without a job, and limit after that many jobs. With keep_going,
        an exception in `with job:` is logged, and the loop goes on.
        """
        terms = lease_terms(lease, max_age, tries)
        loop = JobLoop(self.name, pattern, terms, limit, until_done, keep_going)
        try:
            while loop.remaining:
                try:
                    granted = loop.resume() or self._run(loop.claim(), idle_timeout)
                except Timeout:
                    return
                if not granted:
                    loop.note_done()
                    return
                loop.start(granted[0])
                yield Job(self, granted[0], loop)
        finally:
            if release := loop.stop():
                with suppress(ShardlineError):
                    self._run(release)

    def scan(self, *pattern: object, timeout: float | None = None) -> Iterator[Tuple]:
        """Yield the waiting matches without removing them. timeout is for each page."""
        scan = _operations.Scan(self.name, pattern)
        while not scan.done:
            yield from self._run(scan.next_page(_operations.many), timeout)

    def parked(self, *pattern: object, timeout: float | None = None) -> Iterator[ParkedJob]:
        """Yield the matches that failed too often."""
        scan = _operations.Scan(self.name, pattern, _wire.PARKED)
        while not scan.done:
            yield from self._run(scan.next_page(_operations.with_history), timeout)

    def requeue(self, *pattern: object, timeout: float | None = None) -> int:
        """Put parked matches back, and return how many."""
        # Workers may park them again meanwhile, so stop at the number parked now.
        parked, moved = self.count(*pattern, timeout=timeout).parked, 0
        while moved < parked and (n := self._run(_operations.requeue(self.name, pattern), timeout)):
            moved += n
        return moved

    def space(self, name: str) -> Space:
        """Return another space, on the same connection."""
        return Space(self._client, name)

    def create_space(
        self, name: str, keys: Mapping[str, int] | None = None, *, timeout: float | None = None
    ) -> Space:
        """Create a space unless it exists. keys such as {"job": 1} spread tuples over shards."""
        created = self.space(name)
        self._run(_operations.create_space(name, keys), timeout)
        return created

    def drop_space(self, name: str, *, timeout: float | None = None) -> None:
        """Delete a space with all that is in it."""
        found = self._run(_operations.lookup(name), timeout)
        self._run(_operations.admin("space.drop", {"id": found}), timeout)

    def empty_space(self, name: str, *, timeout: float | None = None) -> None:
        """Delete a space's tuples, claims and request IDs, and keep its name and keys."""
        found = self._run(_operations.lookup(name), timeout)
        self._run(_operations.admin("space.empty", {"id": found}), timeout)

    def _job(self, claimed: Claimed) -> Job:
        return Job(self, claimed)

    def _run(self, call: Call[T], timeout: float | None = None) -> T:
        call.within(timeout)
        link = self._client.link()
        ended = threading.Lock()
        ended.acquire()
        call.notify = ended.release
        try:
            link.submit(call)
            ended.acquire()
            if call.reply is not None:
                return call.parse(call.reply)
        except BaseException:
            # Ctrl-C, or whatever a signal handler raised: the caller will not get the answer.
            settled = threading.Event()
            link.abandon(call, settled.set)
            settled.wait(SETTLE_SECONDS)
            raise
        raise call.failure()


class Job(BaseJob):
    """A claimed tuple. `with job:` finishes it, or fails it if the block raises."""

    def __init__(self, space: Space, claimed: Claimed, loop: JobLoop | None = None) -> None:
        super().__init__(claimed, loop)
        self._run = space._run

    finish = _blocking(_methods.finish)
    release = _blocking(_methods.release)
    fail = _blocking(_methods.fail)
    renew = _blocking(_methods.renew)

    def __enter__(self) -> Job:
        return self

    def __exit__(self, _kind: object, error: BaseException | None, _traceback: object) -> bool:
        if error is None and self._ends_here():
            try:
                self._run(self._finish_block())
            except ShardlineError as failure:
                if not self.__exit__(None, failure, None):
                    raise
        elif error is not None and self._ends_here():
            with suppress(ShardlineError):
                self._run(self._abort_block(error))
        return self._leave_block(error)
