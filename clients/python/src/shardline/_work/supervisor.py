"""Decides when to claim, start and hand back jobs, by docs/workers.md.

Each event changes some counts and wakes `_advance`, which does whatever the counts call for.
"""

from __future__ import annotations

import asyncio
import math
import signal
import time
from collections.abc import Callable, Iterator
from contextlib import nullcontext, suppress
from types import SimpleNamespace
from typing import TYPE_CHECKING, Any, NamedTuple, Protocol

from .._jobs import blame
from .._jobs.campaign import Campaign, Options
from .._jobs.claims import Claimed
from .._jobs.health import Slots
from .._jobs.judge import Judge
from .._jobs.loop import TURN_SECONDS
from .._jobs.retry import DROPS_JOB, FAILS_JOB
from .._log import warn
from .._requests.fields import Tuple
from .._requests.schedule import tuples_of
from .._transport import wire
from .._transport.lifecycle import Client
from ..aio import Space
from ..errors import (
    Invalid,
    NoSpace,
    OutcomeUnknown,
    ShardlineError,
    Timeout,
    Unfinished,
    WorkerFailing,
)
from . import endings, pool, reports
from .child import MUST_NOT_YIELD, WorkJob
from .depth import Depth
from .failures import Failures
from .finisher import Finisher
from .held import Held
from .late_stops import Waits
from .nursery import Nursery
from .pool import Child, Pool
from .queue import JobQueue
from .tasks import Tasks

if TYPE_CHECKING:
    from .bar import Bar

# With this many unstarted jobs, they are so short that waking for each report costs too much.
_DEEP, _NAP_SECONDS = 64, 0.001
_MOST_UNSTORED_BYTES = 16 << 20
# This tells apart the turns of jobs that are queued together.
_TURN_SECONDS = 1e-6
# No job starts later than this after its claim, so its reads are fresh.
_LATEST_START_SECONDS = 1.9
_STAND_ASIDE_SECONDS = 1.0
_POLL_SECONDS, _TICK_SECONDS, _IDLE_TICK_SECONDS, _BAR_SECONDS = 0.02, 0.1, 1.0, 0.5
# A scheduler signals all of a worker's processes, and a child's turn may come first.
_SIGTERM_SPREAD_SECONDS = 0.5
_WIND_DOWN_SECONDS = 12.0
_DEADLOCK = (
    "the job's process was deadlocked, as happens if it uses a thread pool or a held lock "
    "from before it was forked"
)


class Event(Protocol):
    def is_set(self) -> bool: ...


class Finish(NamedTuple):
    """The answer to the finish of a job of `space.work`."""

    tuple: Tuple
    results: list[Tuple]
    error: ShardlineError | None
    """None if the results were stored, OutcomeUnknown if they may be, or why they were not."""


class Settings(NamedTuple):
    function: Callable[[WorkJob], object]
    options: Options
    processes: int
    time_limit: float
    most_ahead: float
    progress: bool
    on_finish: Callable[[Finish], object] | None
    stop_event: Event | None


class Supervisor:
    def __init__(self, client: Client, settings: Settings, nursery: Nursery) -> None:
        options, processes = settings.options, settings.processes
        self._settings, self._options = settings, options
        self._tasks = tasks = Tasks(Space(client, options.space), self._advance)
        self._campaign = Campaign(options)
        self._judge = Judge(self._campaign, processes)
        self._depth = Depth(processes, settings.most_ahead)
        self._link = client.link()
        self._finisher = Finisher(self._link, options, self._depth, tasks, self)
        self._failures = Failures(
            self._judge, Slots(processes), self._finisher, tasks, self._stand_aside, self._warn
        )
        self._queue = JobQueue(processes)
        self._nursery = nursery
        self._pool = Pool(nursery, self._queue, self._on_reports, self._on_death)
        self._bar: Bar | None = None
        self._last_turn_at = 0.0
        self._starts_within = min(_LATEST_START_SECONDS, wire.lease_seconds(options.terms))

        # The jobs that are queued or running, by serial.
        self._active: dict[int, Held] = {}
        # The jobs that have ended, and wait for a signal that may be on its way.
        self._held_up: set[Held] = set()
        self._waits = Waits()
        # The seats whose children have waited for their finishes to be stored.
        self._waiting_seats: set[int] = set()
        self._next_serial = 1
        self._suspect: Held | None = None
        self._ready = 0  # children that take jobs
        self._awaited = 0  # jobs that the waiting claim may bring
        self._preparing = 0  # jobs that wait for their reads
        self._granted = self._started = self._stored = 0
        self._last_start = self._aside_until = -math.inf
        self._is_draining = False
        self._interruption: str | None = None
        # Whether the last job for an idle child came with a finish, so that more may be free.
        self._has_surplus = False
        # While the cluster refuses results, a job counts as finished only once they are stored.
        self._results_refused = False

    # The loop's life.

    async def run(self) -> None:
        tasks = self._tasks
        try:
            self._note_stop_event()
            for seat in range(self._settings.processes):
                self._pool.start(seat)
            tasks.spawn(self._watch())
            if self._settings.progress:
                tasks.spawn(self._show_progress())
            await tasks.sleep(None)
        finally:
            await self._wind_down()
        if tasks.error is not None:
            raise tasks.error
        if unconfirmed := len(self._finisher.held):
            raise OutcomeUnknown(f"the end of {unconfirmed} jobs was not confirmed in time")

    def stop(self, error: BaseException, interruption: str | None = None) -> None:
        """End the loop with this error. Running jobs are killed and handed back.

        With the text of an interruption, their shards count that, and in the end park them with it.
        """
        if not self._tasks.is_stopping:
            self._interruption = interruption
        self._tasks.stop(error)

    async def _wind_down(self) -> None:
        self._tasks.stop()
        self._take_back()
        self._finisher.send_if_due(0, 0)  # children may be slow to exit, and a kill may follow
        await self._pool.close(lambda child: child.serial in self._active)
        self._finisher.send_if_due(0, 0)
        await self._tasks.join(_WIND_DOWN_SECONDS)
        self._finisher.abandon_all()
        self._queue.close()

    async def _watch(self) -> None:
        """Enforce the time limit, and let time-driven rules be looked at again."""
        limit = self._settings.time_limit
        idle_tick = max(_TICK_SECONDS, min(_IDLE_TICK_SECONDS, limit))
        while await self._tasks.sleep(_TICK_SECONDS if self._active else idle_tick):
            self._pool.reap()
            self._pool.check_for_hangs()
            self._note_stop_event()
            if self._settings.most_ahead and self._finisher.asks.give_up_overdue():
                self._has_surplus = False
            for child, serial, began in self._running():
                if time.monotonic() - began > limit and child.overran is None:
                    reported_at = child.reported_at
                    self._pool.hear(child)  # an unread report would mean that this job is newer
                    if child.reported_at == reported_at:
                        self._pool.stop_overrun(child, serial)
            self._tasks.wake()

    def _note_stop_event(self) -> None:
        event = self._settings.stop_event
        self._is_draining |= event is not None and event.is_set()

    async def _show_progress(self) -> None:
        from .bar import Bar

        self._bar = bar = Bar()
        try:
            goes_on = True
            while goes_on:
                goes_on = await self._tasks.sleep(_BAR_SECONDS)
                if counts := await self._tasks.drive(self._campaign.count(_BAR_SECONDS)):
                    bar.show(counts, self._stored)
        finally:
            self._bar = None
            bar.close()

    def _warn(self, job: Held, what: str) -> None:
        with self._bar.hidden() if self._bar else nullcontext():
            warn(f"job {job.claimed.fields!r:.200} {what}")

    # What the counts call for.

    def _advance(self) -> None:
        finisher = self._finisher
        if self._suspect not in finisher.held:
            self._suspect = None
        if self._is_halted and self._suspect is None:
            self._take_back()
        if self._started >= self._options.limit and not finisher.held:
            self._tasks.stop()
        elif self._is_at_rest:
            if self._failures.must_stop:
                self._tasks.stop(self._failures.failing())
            elif self._is_draining and not self._tasks.is_stopping:
                unfinished = Unfinished("stop_event was set before the campaign was done")
                self._tasks.stop(unfinished if self._options.until_done else None)

        if not self._awaited and (idle := self._allowed(-self._stock)):
            self._awaited = idle
            self._tasks.spawn(self._claim())
        depth = self._target_depth()
        may_claim = finisher.may_claim_ahead(self._settings.processes)
        finisher.send_if_due(depth, self._allowed(depth - max(0, self._stock)) if may_claim else 0)
        if len(self._active) - self._ready >= _DEEP:
            time.sleep(_NAP_SECONDS)

    @property
    def _is_at_rest(self) -> bool:
        """Whether every job has ended, and its results are stored."""
        return not (self._active or self._held_up or self._finisher.unstored_bytes)

    @property
    def _unstarted_or_running(self) -> int:
        """The jobs that are held or asked for, and have not ended."""
        return len(self._active) + self._preparing + self._awaited + self._finisher.asked

    @property
    def _stock(self) -> int:
        """The jobs beyond those that the children can run now, or minus the idle children."""
        # Without work ahead, the next job comes with a held-up finish, so its reads see that.
        held_up = 0 if self._settings.most_ahead else len(self._held_up)
        return self._unstarted_or_running + held_up + self._failures.resting - self._ready

    @property
    def _is_halted(self) -> bool:
        """Whether no job may start, except a suspect."""
        return (
            self._tasks.is_stopping
            or self._is_draining
            or self._suspect is not None
            or self._failures.must_stop
            or self._finisher.unstored_bytes >= _MOST_UNSTORED_BYTES
        )

    def _allowed(self, wanted: int) -> int:
        """Return how many of the wanted jobs may be asked for in one request."""
        if wanted <= 0 or self._is_halted:
            return 0
        left = self._options.limit - self._started - self._unstarted_or_running
        return int(max(0, min(wanted, left, wire.MAX_BATCH_CLAIMS)))

    def _target_depth(self) -> int:
        now = time.monotonic()
        if self._awaited or not self._has_surplus or now < self._aside_until:
            return 0
        depth = self._depth.target(self._last_start, now)
        if depth and self._depth.has_long_jobs:
            oldest = min((began for _, _, began in self._running()), default=now)
            return depth if self._depth.is_successor_due(oldest, now) else 0
        return depth

    def _running(self) -> Iterator[tuple[Child, int, float]]:
        """Yield each child that is in a job, the job's serial, and about when it began."""
        for child in list(self._pool.children):
            serial = child.serial
            if job := self._active.get(serial):
                yield child, serial, max(child.reported_at, job.queued_at)

    # From a claim to the queue.

    async def _claim(self) -> None:
        """Wait for jobs for the idle children, or end the loop if it is done."""
        tasks, finisher = self._tasks, self._finisher
        had_none, granted_before = not finisher.held, self._granted
        connection, sent_at = self._link.connections, time.monotonic()
        try:
            steps = self._campaign.claim(self._awaited, self._options.terms.copy)
            claims = await tasks.unless_stopping(steps)
            # A repeated request gets its first answer, whose claims may have run out since.
            was_repeated = self._link.connections != connection
            self.on_granted(claims, sent_at if was_repeated else time.monotonic(), is_ahead=False)
            self._has_surplus = False
            # The idle time, or the campaign's end, counts only if this worker had no job meanwhile.
            if had_none and self._granted == granted_before:
                await tasks.unless_stopping(self._judge.check_end())
                tasks.stop()
            elif not claims and finisher.held:
                await tasks.sleep(_POLL_SECONDS)
        except Timeout:
            pass
        finally:
            self._awaited = 0

    def on_granted(self, claims: list[Claimed], read_at: float, is_ahead: bool) -> None:
        """Take over claims, whose reads were made no earlier than read_at."""
        if not claims:
            return
        jobs, now = self._finisher.hold(claims), time.monotonic()
        self._granted += len(jobs)
        is_late = now > read_at + self._starts_within
        if self._is_halted or is_late or (is_ahead and now < self._aside_until):
            self._finisher.hand_back(jobs)
            return
        if not is_ahead:
            self._last_start, self._has_surplus = now, True
        ready, reads = [], self._options.reads
        for job in jobs:
            if job.claimed.is_suspect and self._suspect is None:
                self._suspect = job
                self._take_back()
                self._tasks.spawn(self._run_alone(job))
            elif self._suspect is not None or reads.all_matched(job.claimed.reads):
                ready.append(job)
            else:
                self._preparing += 1
                hold_limit = self._depth.hold_limit if is_ahead else None
                self._tasks.spawn(self._prepare(job, read_at, hold_limit))
        self._offer(ready, read_at + self._starts_within)

    async def _prepare(self, job: Held, read_at: float, timeout: float | None) -> None:
        """Wait for a job's reads, and queue it."""
        claimed, options = job.claimed, self._options
        steps = options.reads.await_matches(
            options.space, claimed.fields, claimed.reads, read_at, options.patience
        )
        try:
            found, read_at = await self._tasks.unless_stopping(steps, timeout)
        except ShardlineError as error:
            self._finisher.hand_back([job])
            if not isinstance(error, (Timeout, NoSpace)):
                raise
        else:
            job.claimed = claimed._replace(reads=found)
            self._offer(
                [job], min(read_at + _LATEST_START_SECONDS, time.monotonic() + self._starts_within)
            )
        finally:
            self._preparing -= 1

    async def _run_alone(self, job: Held) -> None:
        """Start a suspect once the other jobs have ended and their results are stored."""
        deadline = time.monotonic() + min(TURN_SECONDS, self._options.patience or math.inf)
        while not self._is_at_rest or not self._ready:
            if time.monotonic() > deadline or not await self._tasks.sleep(_POLL_SECONDS):
                await self._finisher.end(job, wire.RELEASE)
                return
        if await self._renew(job, alone=True):
            self._preparing += 1
            await self._prepare(job, -math.inf, None)
        else:
            self._finisher.hand_back([job])

    async def _renew(self, job: Held, **keys: bool) -> bool:
        """Return whether the job's shard has confirmed its claim."""
        request = endings.end_one(wire.RENEW, job.claimed) | keys
        with suppress(Timeout, *DROPS_JOB):
            await self._tasks.unless_stopping(endings.send(request), self._starts_within)
            return True
        return False

    def _offer(self, jobs: list[Held], expires_at: float) -> None:
        """Queue jobs for the children, or hand them back if they may not start."""
        may_start = not self._is_halted or (jobs == [self._suspect] and not self._tasks.is_stopping)
        if not jobs or not may_start:
            self._finisher.hand_back(jobs)
            return
        pack, now = wire.packer.pack, time.monotonic()
        encoded = [
            pack(
                (
                    job.claimed.fields,
                    job.claimed.reads,
                    job.claimed.failures,
                    job.claimed.priority,
                    expires_at,
                )
            )
            for job in jobs
        ]
        first = self._next_serial
        extent, queued = self._queue.put(first, encoded)
        self._next_serial += queued
        for index, job in enumerate(jobs[:queued]):
            job.extent, job.queued_at, job.size = extent, now, len(encoded[index])
            job.turn_at = self._last_turn_at = max(now, self._last_turn_at + _TURN_SECONDS)
            self._active[first + index] = job
        self._finisher.hand_back(jobs[queued:])
        self._tasks.events.call_later(self._depth.hold_limit, self._check_start, first + queued - 1)

    def _check_start(self, serial: int) -> None:
        if serial in self._active and not self._queue.has_started(serial):
            self._tasks.spawn(self._return_unstarted(serial, self._active[serial]))

    async def _return_unstarted(self, serial: int, job: Held) -> None:
        await self._renew(job)  # while the shard does not answer, no other job could be had
        if serial in self._active and not self._queue.has_started(serial):
            self._take_back()

    def _take_back(self) -> None:
        self._finisher.hand_back([self._active.pop(serial) for serial in self._queue.take_back()])

    def _stand_aside(self) -> None:
        """Hand back the unstarted jobs, and claim none ahead for a while."""
        self._aside_until = time.monotonic() + _STAND_ASIDE_SECONDS
        self._take_back()

    # How jobs end.

    def _on_reports(self, child: Child, heard: list[Any]) -> None:
        now = time.monotonic()
        finished = []
        for kind, serial, seconds, value, updates in heard:
            if kind in (reports.AWAITS_FINISHES, reports.AWAITS_BAG):
                self._on_own_call(child, could_match_jobs=kind == reports.AWAITS_BAG)
                continue
            if kind == reports.LEAVING:
                self._pool.see_off(child)
                continue
            if kind in (reports.HAD_PROGRAM, reports.HAD_HELPER):
                self._active[serial].had_program = True
                self._active[serial].had_only_helpers = kind == reports.HAD_HELPER
                continue
            child.reported_at = self._last_start = now
            if kind == reports.REPEATING:
                continue
            if kind == reports.READY:
                child.is_ready = True
                self._ready += 1
                continue
            job = self._active.pop(serial)
            job.extent, job.seconds, job.seat = None, seconds, child.seat
            self._started += kind != reports.EXPIRED
            if kind == reports.FINISHED:
                self._note_finish(job, child, value, updates)
                if job.had_program:
                    self._hold_up(job)
                else:
                    finished.append(job)
            elif kind == reports.FAILED:
                self._failures.fail(job, value)
            elif kind == reports.TROUBLED:
                self._failures.excuse(job, value)
            else:
                if kind == reports.NOT_RUN:
                    self._tasks.stop(Invalid(MUST_NOT_YIELD))
                self._finisher.hand_back([job])
        self._finisher.finish(finished, self._allowed(min(-self._stock, len(finished))))
        self._tasks.wake()

    def _hold_up(self, job: Held) -> None:
        """Finish a job after a wait, or hand it back if the loop is stopped meanwhile."""

        async def end(seconds: float) -> None:
            goes_on = await self._tasks.sleep(seconds)
            self._held_up.remove(job)
            if goes_on:
                self._finisher.finish([job], self._allowed(min(-self._stock, 1)))
            else:
                self._finisher.hand_back([job])

        idles_child = not self._settings.most_ahead or job.seat in self._waiting_seats
        self._held_up.add(job)
        self._tasks.spawn(end(self._waits.after(job.seconds, idles_child or job.had_only_helpers)))

    def _note_finish(self, job: Held, child: Child, tuples: bytes, updates: Any) -> None:
        size = endings.results_size(tuples, updates)
        self._depth.note_finish(job.seconds, job.size + size)
        if not self._results_refused:
            self._failures.note_success(job)
        job.tuples, job.updates, job.size, job.child = tuples, updates, size, child
        child.awaited.append(job)

    def on_stored(self, jobs: list[Held]) -> None:
        self._stored += len(jobs)
        self._announce(jobs, None)
        if jobs and self._results_refused:
            self._results_refused = False
            self._failures.note_success(jobs[0])

    def on_not_stored(self, job: Held, error: ShardlineError) -> None:
        self._announce([job], error)
        if not isinstance(error, FAILS_JOB):
            verdict = "was not finished" if isinstance(error, DROPS_JOB) else "may not be finished"
            self._warn(job, f"{verdict}: {error}")
            self._finisher.forget(job)
            self.on_claim_lost()
        else:
            self._results_refused = True
            self._failures.fail(job, blame.with_host(f"its results were refused: {error}"))

    def on_claim_lost(self) -> None:
        self._take_back()  # their claims may be lost too

    def _announce(self, jobs: list[Held], error: ShardlineError | None) -> None:
        if (on_finish := self._settings.on_finish) is None:
            return
        try:
            for job in jobs:
                on_finish(Finish(job.claimed.fields, tuples_of(job.tuples), error))
        except BaseException as raised:
            self._tasks.stop(raised)

    def _on_own_call(self, child: Child, could_match_jobs: bool) -> None:
        """The child waits for this report and its earlier ones to be settled."""

        async def settle() -> None:
            while could_match_jobs and (self._finisher.returning or self._finisher.asked):
                await asyncio.sleep(_NAP_SECONDS)
            report.is_settled = True
            child.publish_settled()

        self._waiting_seats.add(child.seat)
        report = SimpleNamespace(is_settled=False)
        child.awaited.append(report)
        if could_match_jobs:
            self._stand_aside()
        self._finisher.hurry()
        self._tasks.spawn(settle())

    def _on_death(self, child: Child, code: int, traceback: str) -> None:
        tasks, serial = self._tasks, child.serial
        self._ready -= child.is_ready
        job = self._active.pop(serial, None)
        if job is not None and self._interruption is not None:
            ending = {"interrupted": True, "error": self._interruption}
            tasks.spawn(self._finisher.end(job, wire.RELEASE, **ending))
        elif job is not None and (tasks.is_stopping or child.overran not in (None, serial)):
            self._finisher.hand_back([job])
        elif job is not None:
            self._started += 1
            job.extent, job.seat = None, child.seat
            job.seconds = time.monotonic() - max(child.reported_at, job.queued_at)
            cause = pool.describe_exit(code)
            if child.is_deadlocked:
                cause = _DEADLOCK
            elif child.overran is not None:
                job.timed_out = True
                cause = f"the job ran past its time limit of {self._settings.time_limit:g} s"
            reason = pool.describe_death(cause, traceback)
            forked_from = child.template if child.is_deadlocked else None
            if forked_from and self._nursery.note_deadlock(forked_from, traceback):
                self._started -= 1
                self._failures.excuse(job, reason)
            elif code == -signal.SIGTERM:
                within = _SIGTERM_SPREAD_SECONDS
                tasks.spawn(self._failures.fail_unless_stopping(job, reason, within))
            else:
                self._failures.fail(job, reason)
        if child.is_ready or child.is_late:
            tasks.spawn(self._replace(child, delay=_TICK_SECONDS if code and job is None else 0))
        elif not tasks.is_stopping:
            tasks.stop(WorkerFailing(f"before any job, {pool.describe_exit(code)}"))

    async def _replace(self, dead: Child, delay: float) -> None:
        """The new child's calls could not wait for the old one's finishes, so its start does."""
        self._finisher.hurry()
        goes_on = await self._tasks.sleep(delay)
        while goes_on and dead.awaited:
            goes_on = await self._tasks.sleep(_POLL_SECONDS)
        if goes_on:
            self._pool.start(dead.seat)
