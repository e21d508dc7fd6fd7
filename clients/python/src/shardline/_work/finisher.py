"""Ends a supervisor's claims in the background, and claims more with the same requests."""

from __future__ import annotations

import asyncio
import time
from contextlib import suppress
from copy import copy
from typing import Protocol

from .._jobs import claims as _claims
from .._jobs.campaign import Options
from .._jobs.claims import Claimed
from .._jobs.retry import DROPS_JOB, FAILS_JOB, Doubt
from .._transport import wire
from .._transport.link import Link
from .._transport.wire import Message
from ..errors import ShardlineError
from . import endings
from .asks import Ask, Asks
from .depth import Depth
from .held import Held, Place
from .tasks import Tasks

_GATHER_SECONDS = 0.01
# From this depth a claim is worth its own request, which does not wait for results to be stored.
_OWN_REQUEST_DEPTH = 64


class Listener(Protocol):
    def on_granted(self, claims: list[Claimed], read_at: float, is_ahead: bool) -> None: ...
    def on_stored(self, jobs: list[Held]) -> None: ...
    def on_not_stored(self, job: Held, error: ShardlineError) -> None: ...
    def on_claim_lost(self) -> None: ...


class Finisher:
    def __init__(
        self, link: Link, options: Options, depth: Depth, tasks: Tasks, listener: Listener
    ) -> None:
        self._link, self._options, self._depth = link, options, depth
        self._tasks, self._listener = tasks, listener
        self.held: set[Held] = set()  # claims in every state
        self.asks = Asks()
        self.returning = 0  # requests that hand back unstarted jobs
        self.unstored_bytes = 0
        # Where to claim ahead.
        self._source: Place = 0, 0
        self._gathered: dict[Place, list[Held]] = {}
        self._timer: asyncio.TimerHandle | None = None
        self._is_urgent = False

    @property
    def asked(self) -> int:
        """How many jobs the unanswered requests are expected to bring."""
        return self.asks.jobs

    @property
    def has_settle(self) -> bool:
        return True

    def may_claim_ahead(self, processes: int) -> bool:
        """Requests overtake each other, and the jobs of a single process must stay in order."""
        is_claiming = self.asks.ahead if processes > 1 else self.asked
        return self.has_settle and not is_claiming and not self.returning

    def hold(self, claims: list[Claimed]) -> list[Held]:
        """Take charge of claims. Each must be finished, ended, handed back or forgotten."""
        jobs = list(map(Held, claims))
        self.held.update(jobs)
        self._source = jobs[0].place
        return jobs

    def forget(self, job: Held) -> None:
        self.held.remove(job)

    def abandon_all(self) -> None:
        """Let the claims that could not be ended run out, though the connection stays open."""
        for job in self.held:
            self._link.note_dropped(job.claimed.claim, job.claimed.lease, repr(job.claimed.fields))

    async def end(self, job: Held, op: int, **keys: object) -> None:
        try:
            await self._send(endings.end_one(op, job.claimed) | keys)
        except DROPS_JOB:
            self._listener.on_claim_lost()
        self.forget(job)

    def hand_back(self, jobs: list[Held]) -> None:
        """Put jobs that have not run back at the front of the bag."""
        places: dict[Place, list[Held]] = {}
        for job in jobs:
            job.extent = None
            places.setdefault(job.place, []).append(job)
        for together in places.values():
            for first in range(0, len(together), wire.MAX_SETTLE_GROUPS):
                self.returning += 1
                self._tasks.spawn(self._return(together[first : first + wire.MAX_SETTLE_GROUPS]))

    def finish(self, jobs: list[Held], claiming_next: int) -> None:
        """The first few are sent at once, and each claims a next job. The rest are gathered."""
        if self.asks.overdue:
            claiming_next = 0
        for index, job in enumerate(jobs):
            self.unstored_bytes += job.size
            if index < claiming_next or not self.has_settle:
                ask = self.asks.add(int(index < claiming_next))
                self._tasks.spawn(self._finish_alone(job, ask, Doubt()))
            else:
                self._gathered.setdefault(job.place, []).append(job)

    def hurry(self) -> None:
        self._is_urgent = True
        self._tasks.wake()

    def send_if_due(self, depth: int, wanted: int) -> None:
        """Send the gathered finishes, and claim the wanted jobs ahead, if either is worth it."""
        if depth >= _OWN_REQUEST_DEPTH or self.asks.overdue:
            if 4 * wanted >= max(depth, 1):
                self._send_batch(self._source, [], wanted)
            wanted = 0
        gathered = sum(map(len, self._gathered.values()))
        if self._is_urgent or 2 * max(gathered, wanted) >= max(depth, 1):
            self._send_gathered(wanted)
        elif gathered and self._timer is None:
            self._timer = self._tasks.events.call_later(_GATHER_SECONDS, self.hurry)

    def _send_gathered(self, wanted: int) -> None:
        if self._timer is not None:
            self._timer.cancel()
        gathered, self._gathered = self._gathered, {}
        self._timer, self._is_urgent = None, False
        if wanted:
            gathered.setdefault(self._source, [])
        for place, jobs in gathered.items():
            for batch in endings.batches(jobs):
                most = wanted if place == self._source else 0
                wanted -= most
                self._send_batch(place, batch, most)

    def _send_batch(self, place: Place, jobs: list[Held], most: int) -> None:
        self._tasks.spawn(self._finish_batch(place, jobs, self.asks.add(most, is_ahead=True)))

    async def _finish_batch(self, place: Place, jobs: list[Held], ask: Ask) -> None:
        request = endings.finish_each(place, jobs) | self._claim_keys(ask.jobs, ahead=True)
        sent_at, doubt = time.monotonic(), Doubt()
        try:
            reply = await self._send(request, doubt)
            refused = {each.get("index", 0): each["code"] for each in reply.get("refusals", ())}
        except (*FAILS_JOB, *DROPS_JOB) as error:
            reply, refused = {}, dict.fromkeys(range(len(jobs)), error.code)
        finally:
            self.asks.end(ask)
        claims, now = _claims.granted(reply), time.monotonic()
        if jobs:
            self._depth.note_finish_latency(now - sent_at, now)
        self._depth.note_grant(now - sent_at, len(claims))
        if ask.jobs and not claims:
            self._depth.note_nothing_granted(now)
        if any(lost.code in refused.values() for lost in DROPS_JOB):
            self._listener.on_claim_lost()
        for index in refused:  # alone, each gets an error of its own
            self._tasks.spawn(self._finish_alone(jobs[index], self.asks.add(0), copy(doubt)))
        self._note_stored([job for index, job in enumerate(jobs) if index not in refused])
        self._listener.on_granted(claims, sent_at, is_ahead=True)
        if "hint" in reply:
            self._source = place[0], reply["hint"][1]

    async def _finish_alone(self, job: Held, ask: Ask, doubt: Doubt) -> None:
        request = endings.finish_one(job) | self._claim_keys(ask.jobs)
        sent_at = time.monotonic()
        try:
            reply = await self._send(request, doubt)
        except (*FAILS_JOB, *DROPS_JOB) as error:
            self._settle([job])
            self._listener.on_not_stored(job, doubt.explain(error))
            return
        finally:
            self.asks.end(ask)
        now = time.monotonic()
        self._depth.note_finish_latency(now - sent_at, now)
        self._note_stored([job])
        self._listener.on_granted(_claims.granted(reply), sent_at, is_ahead=False)

    async def _return(self, jobs: list[Held]) -> None:
        try:
            if not self.has_settle:
                await asyncio.gather(*(self.end(job, wire.RELEASE) for job in jobs))
                return
            with suppress(*DROPS_JOB):
                await self._send(endings.return_each(jobs))
            for job in jobs:
                self.forget(job)
        finally:
            self.returning -= 1

    def _claim_keys(self, most: int, **terms: bool) -> Message:
        options = self._options
        if not most:
            return {}
        return _claims.wanted(options.pattern, most, options.terms | terms, options.reads)

    async def _send(self, request: Message, doubt: Doubt | None = None) -> Message:
        return await self._tasks.drive(endings.send(request, doubt))

    def _note_stored(self, jobs: list[Held]) -> None:
        self._settle(jobs)
        for job in jobs:
            self.forget(job)
        self._listener.on_stored(jobs)

    def _settle(self, jobs: list[Held]) -> None:
        """Note that nobody need wait for these jobs' results any longer."""
        for job in jobs:
            job.is_settled = True
            self.unstored_bytes -= job.size
        for child in {job.child for job in jobs}:
            assert child is not None
            child.publish_settled()
