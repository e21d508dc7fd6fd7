"""A supervisor's background work, all on one asyncio event loop."""

from __future__ import annotations

import asyncio
import time
from collections.abc import Callable, Coroutine
from typing import Any, TypeVar

from .._transport.call import Steps
from ..aio import Space
from ..errors import Timeout

T = TypeVar("T")


class Tasks:
    """Runs coroutines to their end. The first error stops the loop, and is kept for its caller."""

    def __init__(self, space: Space, advance: Callable[[], None]) -> None:
        self.error: BaseException | None = None
        self.events = asyncio.get_running_loop()
        self.events.set_exception_handler(
            lambda _, context: self.stop(context.get("exception") or RuntimeError(context))
        )
        self.drive = space._drive
        self._client, self._advance = space._client, advance
        self._is_awake = False
        self._running: set[asyncio.Task[None]] = set()
        self._stopping: asyncio.Future[None] = self.events.create_future()

    @property
    def is_stopping(self) -> bool:
        return self._stopping.done()

    def stop(self, error: BaseException | None = None) -> None:
        self.error = self.error or error
        if not self._stopping.done():
            self._stopping.set_result(None)

    def wake(self) -> None:
        """Have `advance` called once, after the events that are ready now."""
        if not self._is_awake:
            self._is_awake = True
            self.events.call_soon(self._on_wake)

    def spawn(self, work: Coroutine[Any, Any, None]) -> None:
        task = self.events.create_task(work)
        self._running.add(task)
        task.add_done_callback(self._on_end)

    async def sleep(self, seconds: float | None) -> bool:
        """Return True after that long, or False as soon as the loop is stopping."""
        await asyncio.wait([self._stopping], timeout=seconds)
        return not self.is_stopping

    async def unless_stopping(self, steps: Steps[T], timeout: float | None = None) -> T:
        """Run steps, or cancel them and raise Timeout if the time runs out or the loop stops."""
        task = self.events.create_task(self.drive(steps))
        either: list[asyncio.Future[Any]] = [task, self._stopping]
        await asyncio.wait(either, timeout=timeout, return_when=asyncio.FIRST_COMPLETED)
        task.cancel()
        await asyncio.wait([task])
        if task.cancelled():
            raise Timeout("timed out; nothing changed")
        return task.result()

    async def join(self, seconds: float) -> None:
        deadline = time.monotonic() + seconds
        while self._running and time.monotonic() < deadline:
            await asyncio.wait(self._running, timeout=deadline - time.monotonic())
        if self._running:
            self._client.link().note_vain_wait()

    def _on_wake(self) -> None:
        self._is_awake = False
        if not self.is_stopping:
            self._advance()

    def _on_end(self, task: asyncio.Task[None]) -> None:
        self._running.remove(task)
        if not task.cancelled() and task.exception() is not None:
            self.stop(task.exception())
        self.wake()
