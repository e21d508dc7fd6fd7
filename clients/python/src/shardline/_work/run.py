"""One call of `space.work`, as its caller's thread sees it."""

from __future__ import annotations

import asyncio
import inspect
import math
import sys
import threading
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import suppress
from multiprocessing.util import Finalize
from queue import SimpleQueue

from .._jobs import blame
from .._jobs.campaign import Options
from .._requests import operations
from .._threads import start_thread
from .._transport import lifecycle
from .._transport.call import seconds
from .._transport.lifecycle import Client
from ..errors import Closed, Invalid
from .child import MUST_NOT_YIELD, Task, WorkJob
from .nursery import Nursery, allow_open_files, check_can_start
from .supervisor import Event, Finish, Settings, Supervisor

_MOST_PROCESSES = 1024
_PAST_MAX_AGE_SECONDS = 5.0
# Above those of the queues and managers that jobs may be using.
_EXIT_PRIORITY = 100


def check_settings(
    function: Callable[[WorkJob], object],
    options: Options,
    processes: int,
    time_limit: float | None,
    ahead: int | None,
    progress: bool | None,
    keep_going: bool,
    on_finish: Callable[[Finish], object] | None,
    stop_event: Event | None,
) -> Settings:
    if not callable(function):
        raise Invalid(f"work takes a function first, and then the pattern, not {function!r}")
    if inspect.isgeneratorfunction(function) or inspect.isasyncgenfunction(function):
        raise Invalid(MUST_NOT_YIELD)
    if not keep_going:
        raise Invalid("work always goes on after a failed job; use space.jobs to stop at one")
    check_can_start(function)
    processes = operations.positive("processes", processes, _MOST_PROCESSES)
    limit = math.inf if time_limit is None else seconds("time_limit", time_limit)
    if limit == 0:
        raise Invalid("time_limit must be above 0")
    if "max_age_ms" in options.terms:  # past it, the job's results could not be stored
        limit = min(limit, options.terms["max_age_ms"] / 1000 + _PAST_MAX_AGE_SECONDS)
    if ahead is not None:
        most_ahead: float = ahead and operations.positive("ahead", ahead, sys.maxsize)
    else:
        is_off = "max_age_ms" in options.terms or options.terms.get("tries") == 1
        most_ahead = 0 if is_off else math.inf
    if processes > 1 or most_ahead:
        options = options._replace(terms=options.terms | {"shared": True})
    if progress is None:
        progress = sys.stderr is not None and sys.stderr.isatty()
    return Settings(
        function, options, processes, limit, most_ahead, progress, on_finish, stop_event
    )


class Run:
    """The supervisor has a thread of its own, so no signal handler interrupts it half way."""

    def __init__(
        self,
        client: Client,
        settings: Settings,
        on_caller: Callable[[Callable[[], None]], object] | None = None,
    ) -> None:
        """on_caller has the caller's thread call a function. Without it, that must `wait`."""
        self.ended: Future[None] = Future()
        self.ended.set_running_or_notify_cancel()
        # The supervisor takes it, unless `stop` comes first.
        self._right_to_begin = threading.Lock()
        self._client, self._settings = client, settings
        self._is_stopped = False
        self._interruption: str | None = None
        self._thread: int | None = None
        self._stop_supervisor: Callable[[], object] = lambda: None
        self._errands: SimpleQueue[Callable[[], None] | None] = SimpleQueue()
        self.ended.add_done_callback(lambda _: self._errands.put(None))
        options = settings.options
        task = Task(settings.function, options.space, options.pattern, not settings.most_ahead)
        self._nursery = Nursery(task, settings.processes, on_caller or self._errands.put)
        self._at_exit: Finalize[None] | None = None

    def start(self) -> None:
        """Wherever this is interrupted, `stop` leaves nothing running."""
        self._client.link()  # only the main thread can take over SIGTERM
        lifecycle.before_closing[self.stop] = self._client
        # At exit, multiprocessing waits for its processes before this library's handler runs.
        self._at_exit = Finalize(None, self.stop, exitpriority=_EXIT_PRIORITY)
        allow_open_files(self._settings.processes)
        self._nursery.open()
        start_thread(self._run)

    def wait(self) -> None:
        while errand := self._errands.get():
            errand()
        is_exiting = threading.current_thread().daemon and not threading.main_thread().is_alive()
        if is_exiting and isinstance(self.ended.exception(), Closed):
            raise SystemExit  # Python aborts if it ends while a daemon thread prints a traceback
        self.ended.result()

    def note_cause(self, error: BaseException) -> None:
        """Note what is about to stop the loop. It may be a time limit that a job always meets."""
        if blame.is_cancellation(error):
            self._interruption = blame.describe(error)

    def stop(self) -> None:
        """Return once pending finishes are settled and the other jobs are back."""
        self._is_stopped = True
        if self._right_to_begin.acquire(blocking=False):
            self._clean_up()
            self.ended.set_exception(Closed("the client was closed"))
        with suppress(RuntimeError):  # its event loop has closed
            self._stop_supervisor()
        if threading.get_ident() != self._thread:  # on_finish may close the space
            self.ended.exception()

    def _run(self) -> None:
        self._thread = threading.get_ident()
        if not self._right_to_begin.acquire(blocking=False):
            return
        try:
            try:
                asyncio.run(self._supervise())
            finally:
                self._nursery.close()
        except BaseException as error:
            self.ended.set_exception(error)
        else:
            self.ended.set_result(None)
        finally:
            self._clean_up()

    def _clean_up(self) -> None:
        self._nursery.close()
        lifecycle.before_closing.pop(self.stop, None)
        if self._at_exit is not None:
            self._at_exit.cancel()

    async def _supervise(self) -> None:
        supervisor = Supervisor(self._client, self._settings, self._nursery)
        events = asyncio.get_running_loop()
        closed = Closed("the client was closed")
        self._stop_supervisor = lambda: events.call_soon_threadsafe(
            supervisor.stop, closed, self._interruption
        )
        if self._is_stopped:
            supervisor.stop(closed)
        await supervisor.run()
