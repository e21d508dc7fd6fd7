"""The asyncio API. Each name means what it does in `shardline.Space` and `shardline.Job`."""

from __future__ import annotations

import asyncio
import os
from collections.abc import AsyncGenerator, AsyncIterator, Callable, Iterable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from contextvars import copy_context
from functools import cache, partial
from typing import TYPE_CHECKING, Any, Literal, TypeVar, cast

from . import blocking
from ._jobs import campaign, claims
from ._jobs.campaign import Stages, check_options
from ._jobs.claims import BaseJob, Claimed
from ._jobs.loop import JobLoop
from ._jobs.outages import limit_outages
from ._jobs.try_claim import TryClaim
from ._jobs.unended import HandOver
from ._requests import bags, held, history, operations, spaces
from ._requests.bags import BagInfo, Keep, Width
from ._requests.fields import Tuple
from ._requests.held import HeldJob
from ._requests.history import Try
from ._requests.operations import (
    Counts,
    Fields,
    Loaded,
    ParkedJob,
    Updated,
    check_name,
    lease_terms,
)
from ._requests.progress import Progress
from ._requests.scan import Scan
from ._requests.spaces import SpaceInfo
from ._requests.watch import AsyncWatch
from ._transport import wire
from ._transport.call import CONNECT_PATIENCE, Call, Steps, ignore, seconds
from ._transport.dial import Addresses, Path, find_space, find_target
from ._transport.lifecycle import Client
from ._values import new_transfer
from ._values.refs import ValueInfo
from .updates import Update

if TYPE_CHECKING:
    import pathlib

    import pyarrow

    from ._files.tables import Command, Source
    from ._futures.executor import Executor
    from ._values.transfer import Source as ValueSource
    from ._values.transfer import Transfer
    from ._work.job import Finish
    from ._work.launcher import Event
    from ._work.task import Function, Setup

T = TypeVar("T")

# Each has a thread, and may have files open. Further ones wait for their turn.
_TRANSFERS_AT_ONCE = 64


async def connect(
    addresses: Addresses = None,
    *,
    space: str | None = None,
    token: str | None = None,
    credentials: Path = None,
    timeout: float | None = CONNECT_PATIENCE,
) -> Space:
    opened = Space(Client(find_target(addresses, token, credentials)), find_space(space))
    try:
        await opened._run(operations.greeting(opened.name), timeout)
    except BaseException:
        await opened.close()
        raise
    return opened


class Space:
    """A tuple space. Cancelling a task loses no tuple: what its call had won is put back."""

    def __init__(self, client: Client, name: str) -> None:
        self.name = check_name("space", name)
        self._client = client

    def __repr__(self) -> str:
        return f"<Space {self.name!r} at {','.join(self._client.target.addresses)}>"

    async def __aenter__(self) -> Space:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def close(self) -> None:
        await _on_own_thread(self._client.close)

    async def out(
        self,
        *fields: object,
        priority: int = 0,
        delay: float = 0,
        id: str | None = None,
        timeout: float | None = None,
    ) -> None:
        await self._run(operations.out(self.name, fields, id, priority, delay), timeout)

    async def out_many(
        self,
        tuples: Iterable[Fields],
        *,
        priority: int = 0,
        delay: float = 0,
        id: str | None = None,
        timeout: float | None = None,
    ) -> None:
        with Progress("tuples were stored") as stored:
            for call in operations.out_many(self.name, tuples, id, priority, delay):
                stored.count += await self._run(call, timeout)

    async def group(
        self,
        jobs: Iterable[Fields],
        then: Fields,
        *,
        allow_parked: bool = False,
        priority: int = 0,
        delay: float = 0,
        id: str | None = None,
        timeout: float | None = None,
    ) -> None:
        batch = operations.encode_group(jobs, then, allow_parked, priority, delay)
        await self._run(operations.group(self.name, batch, id), timeout)

    async def load(
        self,
        source: Source,
        name: str | None = None,
        *,
        number: bool = False,
        columns: Sequence[str | int] | None = None,
        types: Sequence[type] | None = None,
        again: bool = False,
        file_by_file: bool = False,
        priority: int = 0,
        delay: float = 0,
        timeout: float | None = None,
        **layout: object,
    ) -> Loaded:
        from ._files import tables

        options = {"number": number, "columns": columns, "types": types, "again": again}
        options["file_by_file"] = file_by_file
        arguments = tables.load_arguments(name, options, priority, delay, layout)
        command = tables.Command(self._client, self.name, timeout)
        return await _in_thread(command, partial(tables.load, command, source, arguments))

    async def take(
        self, *pattern: object, id: str | None = None, timeout: float | None = None
    ) -> Tuple:
        return await self._run(operations.match(self.name, wire.IN, pattern, id), timeout)

    async def try_take(
        self, *pattern: object, id: str | None = None, timeout: float | None = None
    ) -> Tuple | None:
        return await self._run(operations.probe(self.name, wire.INP, pattern, id), timeout)

    async def take_many(
        self, *pattern: object, limit: int, id: str | None = None, timeout: float | None = None
    ) -> list[Tuple]:
        return await self._run(
            operations.take_many(self.name, wire.IN, pattern, limit, id), timeout
        )

    async def try_take_many(
        self, *pattern: object, limit: int, id: str | None = None, timeout: float | None = None
    ) -> list[Tuple]:
        return await self._run(
            operations.take_many(self.name, wire.INP, pattern, limit, id), timeout
        )

    async def acknowledge(
        self, *pattern: object, id: str, limit: int = 1, timeout: float | None = None
    ) -> None:
        await self._run(operations.acknowledge(self.name, pattern, limit, id), timeout)

    async def read(self, *pattern: object, timeout: float | None = None) -> Tuple:
        return await self._run(operations.match(self.name, wire.RD, pattern), timeout)

    async def try_read(self, *pattern: object, timeout: float | None = None) -> Tuple | None:
        return await self._run(operations.probe(self.name, wire.RDP, pattern), timeout)

    async def update(
        self, change: Update, *, id: str | None = None, timeout: float | None = None
    ) -> Updated:
        return await self._run(operations.update(self.name, change, id), timeout)

    async def claim(
        self,
        *pattern: object,
        reads: Iterable[Fields] = (),
        lease: float | None = None,
        max_age: float | None = None,
        tries: int | None = None,
        tag: str | None = None,
        detached: bool = False,
        id: str | None = None,
        timeout: float | None = None,
    ) -> Job:
        terms = lease_terms(lease, max_age, tries, tag, detached)
        _, steps = claims.claim_with_reads(self.name, pattern, 1, terms, reads, id, timeout)
        return Job(self, (await self._drive(steps))[0])

    async def try_claim(
        self,
        *pattern: object,
        reads: Iterable[Fields] = (),
        lease: float | None = None,
        max_age: float | None = None,
        tries: int | None = None,
        tag: str | None = None,
        detached: bool = False,
        timeout: float | None = None,
    ) -> Job | None:
        terms = lease_terms(lease, max_age, tries, tag, detached)
        attempts = TryClaim(self.name, pattern, terms, reads, timeout)
        claimed = await self._drive(attempts.steps())
        return None if claimed is None else Job(self, claimed)

    async def claim_many(
        self,
        *pattern: object,
        limit: int,
        reads: Iterable[Fields] = (),
        lease: float | None = None,
        max_age: float | None = None,
        tries: int | None = None,
        tag: str | None = None,
        detached: bool = False,
        id: str | None = None,
        timeout: float | None = None,
    ) -> list[Job]:
        terms = lease_terms(lease, max_age, tries, tag, detached)
        _, steps = claims.claim_with_reads(self.name, pattern, limit, terms, reads, id, timeout)
        return [Job(self, claimed) for claimed in await self._drive(steps)]

    async def finish_many(
        self,
        jobs: Iterable[Job],
        tuples: Iterable[Fields] = (),
        updates: Iterable[Update] = (),
        *,
        id: str | None = None,
        timeout: float | None = None,
    ) -> None:
        await self._run(claims.finish_many(jobs, tuples, updates, id), timeout)

    def resume(self, claim_id: str) -> Job:
        return Job(self, claims.parse_claim_id(claim_id))

    async def jobs(
        self,
        *pattern: object,
        until_done: bool = False,
        allow_parked: bool = False,
        allow_empty: bool = False,
        after: Stages = (),
        idle_timeout: float | None = None,
        limit: int | None = None,
        keep_going: bool = False,
        unreachable_limit: float | None = None,
        reads: Iterable[Fields] = (),
        lease: float | None = None,
        max_age: float | None = None,
        tries: int | None = None,
        tag: str | None = None,
    ) -> AsyncGenerator[Job, None]:
        terms = lease_terms(lease, max_age, tries, tag)
        options = check_options(
            self.name,
            pattern,
            terms,
            reads,
            limit,
            idle_timeout,
            until_done,
            after,
            allow_parked,
            allow_empty,
        )
        loop, hand_over = JobLoop(options, keep_going), HandOver()
        lift_limit = limit_outages(self._client, unreachable_limit)
        try:
            # The box lets this frame give the job away, so that a skipped one is dropped.
            while (box := [await self._drive(loop.next_job(partial(Job, self)))])[0]:
                hand_over.give(box[0])
                yield box.pop()  # type: ignore[misc]
                hand_over.note_return()
        finally:
            hand_over.end()
            await self._drive(loop.stop())
            lift_limit()

    async def work(
        self,
        function: Function,
        *pattern: object,
        setup: Setup = None,
        processes: int | Literal["auto"] | None = None,
        gpus: Iterable[int | str] | None = None,
        record: bool = False,
        second_copies: bool = False,
        spaces: Iterable[str] | None = None,
        time_limit: float | None = None,
        ahead: int | None = None,
        batch: int | None = None,
        batch_wait: float | None = None,
        progress: bool | None = None,
        on_finish: Callable[[Finish], object] | None = None,
        stop_event: Event | None = None,
        stop_after: float | None = None,
        grace: float | None = None,
        notice: Literal["aws", "gcp", "azure"] | None = None,
        unreachable_limit: float | None = None,
        until_done: bool = False,
        allow_parked: bool = False,
        allow_empty: bool = False,
        after: Stages = (),
        idle_timeout: float | None = None,
        limit: int | None = None,
        reads: Iterable[Fields] = (),
        lease: float | None = None,
        max_age: float | None = None,
        tries: int | None = None,
        tag: str | None = None,
    ) -> None:
        from ._work.launcher import Launcher
        from ._work.options import work_arguments

        terms = lease_terms(lease, max_age, tries, tag)
        options = check_options(
            self.name,
            pattern,
            terms,
            reads,
            limit,
            idle_timeout,
            until_done,
            after,
            allow_parked,
            allow_empty,
        )
        arguments = work_arguments(
            options,
            processes,
            time_limit,
            ahead,
            grace,
            stop_after,
            batch,
            batch_wait,
            gpus,
            record,
            spaces,
            second_copies,
            notice,
            unreachable_limit,
        )
        run = Launcher(self._client, options, progress, on_finish, stop_event)
        try:
            with run.heeding_sigterm():
                run.start(function, setup, arguments)
                await asyncio.wrap_future(run.ended)
        except BaseException as error:
            run.note_cause(error)
            raise
        finally:
            await _on_own_thread(run.stop)

    async def count(self, *pattern: object, timeout: float | None = None) -> Counts:
        return await self._run(operations.count(self.name, pattern), timeout)

    async def bag(self, *pattern: object, timeout: float | None = None) -> BagInfo:
        return await self._run(bags.show(self.name, pattern), timeout)

    async def set_bag(
        self,
        *pattern: object,
        width: Width | None = None,
        keep: Keep | None = None,
        field: int | None = None,
        lowest: bool = False,
        confirm: bool = False,
        require_tag: str | None = None,
        rate: float | Literal["none"] | None = None,
        timeout: float | None = None,
    ) -> BagInfo:
        steps = bags.choose(
            self.name,
            pattern,
            width=width,
            keep=keep,
            field=field,
            lowest=lowest,
            confirm=confirm,
            require_tag=require_tag,
            rate=rate,
            timeout=timeout,
        )
        return await self._drive(steps)

    async def scan(self, *pattern: object, timeout: float | None = None) -> AsyncIterator[Tuple]:
        with self._scan(pattern, wire.WAITING, timeout) as scan:
            while not scan.done:
                await scan.next_signal()
                for found in operations.many(scan.pop()):
                    yield found

    def watch(
        self, *pattern: object, since: str | None = None, timeout: float | None = None
    ) -> AsyncWatch:
        return AsyncWatch(self._drive, self.name, pattern, since, timeout)

    async def table(
        self,
        *pattern: object,
        names: Sequence[str] | None = None,
        top: int | None = None,
        field: int | None = None,
        lowest: bool = False,
        timeout: float | None = None,
    ) -> pyarrow.Table:
        from ._files import tables

        command = tables.Command(self._client, self.name, timeout)
        ranking = tables.ranking_arguments(top, field, lowest)
        return await _in_thread(command, partial(tables.table, command, pattern, names, ranking))

    async def drain(
        self,
        *pattern: object,
        to: str | os.PathLike[str],
        names: Sequence[str] | None = None,
        follow: bool = False,
        every: float | None = None,
        forget_priorities: bool = False,
        verbatim: bool = False,
        values: str | os.PathLike[str] | None = None,
        value_fields: Sequence[int] | None = None,
        timeout: float | None = None,
    ) -> int:
        from ._files import tables

        arguments = tables.drain_arguments(pattern, to, names, follow, every, forget_priorities)
        arguments += tables.value_arguments(values, value_fields)
        arguments += ["--verbatim"] if verbatim else []
        command = tables.Command(self._client, self.name, timeout)
        return await _in_thread(command, partial(tables.drain, command, arguments))

    async def top(
        self,
        *pattern: object,
        field: int | None = None,
        limit: int = 10,
        lowest: bool = False,
        strict_types: bool = False,
        timeout: float | None = None,
    ) -> list[Tuple]:
        return await self._drive(
            operations.rank(self.name, pattern, field, limit, lowest, strict_types, timeout)
        )

    async def held(self, *pattern: object, timeout: float | None = None) -> AsyncIterator[HeldJob]:
        listing = held.Listing(self.name, pattern)
        while not listing.done:
            for job in await self._run(listing.next_page(), timeout):
                yield job

    async def take_back(
        self, jobs: HeldJob | Iterable[HeldJob], *, timeout: float | None = None
    ) -> int:
        return await self._drive(held.take_back(jobs, timeout))

    async def parked(
        self, *pattern: object, timeout: float | None = None
    ) -> AsyncIterator[ParkedJob]:
        with self._scan(pattern, wire.PARKED, timeout) as scan:
            while not scan.done:
                await scan.next_signal()
                for found in operations.with_history(scan.pop()):
                    yield found

    async def history(
        self, *pattern: object, slowest: int | None = None, timeout: float | None = None
    ) -> list[Try]:
        if slowest is not None:
            return history.tries(
                await self._run(history.slowest(self.name, pattern, slowest), timeout)
            )
        records = history.pattern_of(pattern)
        return history.oldest_first([each async for each in self.scan(*records, timeout=timeout)])

    async def drop_parked(self, *pattern: object, timeout: float | None = None) -> int:
        return await self._drive(operations.drop_parked(self.name, pattern, timeout))

    async def requeue(
        self, *pattern: object, afresh: bool = False, timeout: float | None = None
    ) -> int:
        return await self._drive(operations.requeue(self.name, pattern, timeout, afresh))

    async def move(
        self,
        *pattern: object,
        priority: int | None = None,
        to_space: str | None = None,
        timeout: float | None = None,
    ) -> int:
        return await self._drive(operations.move(self.name, pattern, priority, to_space, timeout))

    async def cancel(self, *pattern: object, timeout: float | None = None) -> int:
        return await self._drive(operations.cancel(self.name, pattern, timeout))

    async def wait(
        self,
        *pattern: object,
        after: Stages = (),
        allow_parked: bool = False,
        allow_empty: bool = False,
        timeout: float | None = None,
    ) -> None:
        await self._drive(
            campaign.wait(self.name, pattern, after, allow_parked, allow_empty, timeout)
        )

    async def put(self, source: ValueSource, *, timeout: float | None = None) -> str:
        transfer = new_transfer(self._client, timeout)
        return await _transferring(transfer, partial(transfer.put, self.name, source))

    async def get(self, ref: str | ValueInfo, *, timeout: float | None = None) -> bytes:
        transfer = new_transfer(self._client, timeout)
        return await _transferring(transfer, partial(transfer.get, ref))

    async def path(self, ref: str | ValueInfo, *, timeout: float | None = None) -> pathlib.Path:
        transfer = new_transfer(self._client, timeout)
        return await _transferring(transfer, partial(transfer.path, ref))

    async def values(self, *, timeout: float | None = None) -> AsyncIterator[ValueInfo]:
        transfer, last = new_transfer(self._client, timeout), None
        while page := await _transferring(transfer, partial(transfer.page, self.name, last)):
            for last in page:
                yield last

    async def delete_value(self, ref: str | ValueInfo, *, timeout: float | None = None) -> bool:
        transfer = new_transfer(self._client, timeout)
        return await _transferring(transfer, partial(transfer.delete, ref))

    def executor(
        self, name: str | None = None, processes: int = 0, *, setup: Setup = None
    ) -> Executor:
        """Use it with the event loop's `run_in_executor`."""
        return blocking.Space(self._client, self.name).executor(name, processes, setup=setup)

    async def eval(self, *fields: object, priority: int = 0, timeout: float | None = None) -> None:
        from ._futures.live_tuples import LiveTuple

        with LiveTuple(self._client, self.name, timeout) as live:
            parts = await _transferring(live.transfer, partial(live.upload, fields))
            await self._run(live.out(parts, priority), timeout)

    def space(self, name: str) -> Space:
        return Space(self._client, name)

    async def create_space(
        self, name: str, keys: Mapping[str, int] | None = None, *, timeout: float | None = None
    ) -> Space:
        created = self.space(name)
        await self._run(operations.create_space(name, keys), timeout)
        return created

    async def pause(
        self, *pattern: object, seconds: float | None = None, timeout: float | None = None
    ) -> list[str]:
        return await self._drive(spaces.change_pause("pause", self.name, pattern, timeout, seconds))

    async def unpause(self, *pattern: object, timeout: float | None = None) -> list[str]:
        return await self._drive(spaces.change_pause("unpause", self.name, pattern, timeout))

    async def set_space(
        self,
        name: str,
        *,
        max_bytes: int | None = None,
        share: int | None = None,
        timeout: float | None = None,
    ) -> SpaceInfo:
        return await self._drive(spaces.choose(name, max_bytes, share, timeout))

    async def usage(self, *, timeout: float | None = None) -> dict[str, SpaceInfo]:
        return await self._run(spaces.usage(), timeout)

    async def drop_space(self, name: str, *, timeout: float | None = None) -> None:
        found = await self._run(operations.lookup(name), timeout)
        await self._run(operations.admin("space.drop", {"id": found, "name": name}), timeout)

    async def empty_space(self, name: str, *, timeout: float | None = None) -> None:
        found = await self._run(operations.lookup(name), timeout)
        await self._run(operations.admin("space.empty", {"id": found}), timeout)

    async def spaces(self, *, timeout: float | None = None) -> dict[str, dict[str, int]]:
        return await self._run(operations.spaces(), timeout)

    async def status(self, *, timeout: float | None = None) -> dict[str, Any]:
        return dict(await self._run(operations.admin("status"), timeout))

    def _scan(
        self, pattern: Fields, area: int, timeout: float | None
    ) -> closing[Scan[asyncio.Future[None]]]:
        return closing(Scan(self._client, self.name, pattern, area, timeout, _signal))

    async def _drive(self, steps: Steps[T]) -> T:
        resume: Callable[[], Call[Any] | float] = partial(next, steps)
        while True:
            try:
                step = resume()
            except StopIteration as end:
                return cast(T, end.value)
            try:
                result = await (self._run(step) if isinstance(step, Call) else asyncio.sleep(step))
                resume = partial(steps.send, result)
            except GeneratorExit:  # the coroutine is being destroyed, and may not wait
                raise
            except BaseException as error:
                resume = partial(steps.throw, error)

    async def _run(self, call: Call[T], timeout: float | None = None) -> T:
        if timeout is not None:
            call.timeout = seconds("timeout", timeout)
        link = self._client.link()
        ended, call.notify = _signal()
        try:
            link.submit(call)
            await ended
            if call.reply is not None:
                # No other task may run between a notice of delivery and the return.
                return call.collect()
        except GeneratorExit:  # the coroutine is being destroyed, and may not wait
            link.abandon(call, ignore)
            raise
        except BaseException:
            settled, on_settled = _signal()
            link.abandon(call, on_settled)
            await asyncio.wait([settled], timeout=link.settle_seconds)
            raise
        raise call.failure()


class Job(BaseJob):
    """A claimed tuple. `async with job:` finishes it, or fails it if the block raises."""

    def __init__(self, space: Space, claimed: Claimed, loop: JobLoop | None = None) -> None:
        super().__init__(claimed, loop, id(asyncio.current_task()) if loop else 0, space._client)
        self._run, self._drive = space._run, space._drive

    async def put(self, source: ValueSource, *, timeout: float | None = None) -> str:
        await self._drive(self._flush_saves(timeout))
        return await _transferring(*self._prepare_put(source, timeout))

    async def save(
        self, state: ValueSource, *, wait: bool = False, timeout: float | None = None
    ) -> None:
        saves = self._saves_before_results()
        take = partial(saves.save, state, hurry=wait)
        serial = take() if isinstance(state, bytes) else await _on_own_thread(take)
        if wait:
            await self._drive(saves.confirmed(serial, timeout))

    @property
    async def saved(self) -> bytes | None:
        """It may have to be fetched, so write `await job.saved`."""
        saves, fetch = self._prepare_fetch()
        return await _transferring(fetch, partial(saves.read, fetch))

    @property
    async def saved_path(self) -> Path | None:
        """Write `await job.saved_path`."""
        saves, fetch = self._prepare_fetch()
        return await _transferring(fetch, partial(saves.path, fetch))

    async def finish(self, *, id: str | None = None, timeout: float | None = None) -> None:
        await self._drive(self._finish_patiently(id, timeout))

    async def release(
        self, *, delay: float = 0, id: str | None = None, timeout: float | None = None
    ) -> None:
        call = self._release(id, delay)
        await self._drive(self._flush_saves(timeout))
        await self._run(call, timeout)

    async def fail(
        self, reason: str, *, delay: float = 0, id: str | None = None, timeout: float | None = None
    ) -> bool:
        return await self._drive(self._fail_or_pass_over(reason, id, timeout, delay=delay))

    async def renew(self, *, timeout: float | None = None) -> None:
        await self._run(self._renew(), timeout)

    async def __aenter__(self) -> Job:
        self._enter_block(id(asyncio.current_task()))
        return self

    async def __aexit__(
        self, _kind: object, error: BaseException | None, _traceback: object
    ) -> bool:
        return await self._drive(self._exit_block(error))


async def _in_thread(command: Command, run: Callable[[], T]) -> T:
    try:
        return await _on_own_thread(run)
    except asyncio.CancelledError:
        await _on_own_thread(command.stop)
        raise


async def _transferring(transfer: Transfer, run: Callable[[], T]) -> T:
    try:
        return await _in_pool(_transfer_pool(os.getpid()), run)
    except asyncio.CancelledError:
        transfer.stop()
        raise


@cache
def _transfer_pool(_pid: int) -> ThreadPoolExecutor:
    return ThreadPoolExecutor(_TRANSFERS_AT_ONCE, "shardline")


def _on_own_thread(run: Callable[[], T]) -> asyncio.Future[T]:
    """The loop's own pool may be full of the very calls that this one is to stop."""
    pool = ThreadPoolExecutor(1, "shardline")
    try:
        return _in_pool(pool, run)
    finally:
        pool.shutdown(wait=False)


def _in_pool(pool: ThreadPoolExecutor, run: Callable[[], T]) -> asyncio.Future[T]:
    return asyncio.wrap_future(pool.submit(copy_context().run, run))


def _signal() -> tuple[asyncio.Future[None], Callable[[], None]]:
    """Return a future, and a function with which any thread can complete it."""
    loop = asyncio.get_running_loop()
    future = loop.create_future()

    def complete() -> None:
        if not future.done():
            future.set_result(None)

    def from_any_thread() -> None:
        with suppress(RuntimeError):  # the loop has closed
            loop.call_soon_threadsafe(complete)

    return future, from_any_thread
