"""A supervisor's children: starting them, hearing them, and saying why one died."""

from __future__ import annotations

import asyncio
import fcntl
import multiprocessing
import os
import signal
import sys
import threading
import time
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from typing import Any, Protocol

import msgpack

from .. import _blame
from ..errors import Invalid
from . import child
from .child import Task
from .queue import JobQueue

_PIPE_BYTES = 1 << 18
# How long a child gets to write its traceback before it is killed, and to exit when dismissed.
_TRACEBACK_SECONDS, _EXIT_SECONDS = 0.2, 2.0
_EXIT_POLL_SECONDS = 0.002
# A child that is forked by one loop must not inherit another child's ends of its pipes.
_starting = threading.Lock()


class Awaited(Protocol):
    """A report that a child's own calls may wait for."""

    @property
    def is_settled(self) -> bool: ...


class Child:
    def __init__(self, task: Task, queue: JobQueue, seat: int) -> None:
        self.seat = seat
        self.is_ready = False
        # When the last report of a job came. The present job began no earlier.
        self.reported_at = 0.0
        # The serial of the job for whose sake the child was killed.
        self.overran: int | None = None
        self.awaited: deque[Awaited] = deque()
        self._settled = 0
        self._queue = queue
        self._unpacker = msgpack.Unpacker(use_list=False)
        context = _context()
        with _starting:
            self.reports, report_end = context.Pipe(duplex=False)
            self._tracebacks, traceback_end = context.Pipe(duplex=False)
            arguments = task, queue.access(seat), report_end, traceback_end
            self._process = context.Process(target=child.main, args=arguments, name="shardline")
            with report_end, traceback_end, _taking_signals():
                self._process.start()
        for pipe in self.reports, self._tracebacks:
            os.set_blocking(pipe.fileno(), False)
        if sys.platform == "linux":
            with suppress(PermissionError):  # the user has used up the allowance for large pipes
                fcntl.fcntl(self.reports, fcntl.F_SETPIPE_SZ, _PIPE_BYTES)

    @property
    def serial(self) -> int:
        """The last job that the child has taken."""
        return self._queue.last_taken(self.seat) if self.is_ready else 0

    @property
    def exit_code(self) -> int | None:
        code: int | None = self._process.exitcode
        return code

    def read(self) -> list[Any] | None:
        """Return the reports that have come, or None if no more can."""
        try:
            data = os.read(self.reports.fileno(), _PIPE_BYTES)
        except BlockingIOError:
            return []
        self._unpacker.feed(data)
        return list(self._unpacker) if data else None

    def publish_settled(self) -> None:
        while self.awaited and self.awaited[0].is_settled:
            self.awaited.popleft()
            self._settled += 1
        self._queue.set_settled(self.seat, self._settled)

    def ask_for_traceback(self) -> None:
        if self.exit_code is None:
            os.kill(self._process.pid, child.TRACEBACK_SIGNAL)

    def kill(self) -> None:
        self._process.kill()

    def bury(self) -> str:
        """After the child's exit, end the programs that it left, and return its last traceback."""
        with suppress(ProcessLookupError, PermissionError):
            os.killpg(self._process.pid, signal.SIGKILL)
        written = b""
        with suppress(BlockingIOError):
            written = os.read(self._tracebacks.fileno(), _PIPE_BYTES)
        for closable in self.reports, self._tracebacks, self._process:
            closable.close()
        # The innermost frames come first, and those from the child's loop on say nothing.
        return written.decode(errors="replace").partition(f'  File "{child.__file__}"')[0].strip()


class Pool:
    """Calls `on_reports` with what a child says, and then `on_death` with the cause of its end."""

    def __init__(
        self,
        task: Task,
        queue: JobQueue,
        on_reports: Callable[[Child, list[Any]], None],
        on_death: Callable[[Child, int, str], None],
    ) -> None:
        self.children: set[Child] = set()
        self._task, self._queue = task, queue
        self._on_reports, self._on_death = on_reports, on_death
        self._events = asyncio.get_running_loop()

    def start(self, seat: int) -> None:
        started = Child(self._task, self._queue, seat)
        self.children.add(started)
        self._events.add_reader(started.reports.fileno(), self.hear, started)

    def stop_overrun(self, late: Child, serial: int) -> None:
        late.overran = serial
        late.ask_for_traceback()
        self._events.call_later(_TRACEBACK_SECONDS, self._kill, late)

    def reap(self) -> None:
        """Look for exits, since a program that a child has forked may keep its pipe open."""
        for each in [each for each in self.children if each.exit_code is not None]:
            self._events.remove_reader(each.reports.fileno())
            while last_words := each.read():
                self._on_reports(each, last_words)
            self.children.remove(each)
            code = each.exit_code or 0
            self._on_death(each, code, each.bury())

    async def close(self, is_busy: Callable[[Child], bool]) -> None:
        """Kill the children that are in a job, and let the others exit."""
        self._queue.dismiss(len(self.children))
        deadline = time.monotonic() + _EXIT_SECONDS
        while self.children:
            for each in self.children:
                if is_busy(each) or not each.is_ready or time.monotonic() > deadline:
                    each.kill()
            await asyncio.sleep(_EXIT_POLL_SECONDS)
            self.reap()

    def hear(self, speaker: Child) -> None:
        heard = speaker.read()
        if heard is not None:
            self._on_reports(speaker, heard)
        else:
            self._events.remove_reader(speaker.reports.fileno())
            self._events.call_later(_EXIT_POLL_SECONDS, self.reap)

    def _kill(self, late: Child) -> None:
        if late in self.children:
            late.kill()


def describe_death(cause: str, traceback: str) -> str:
    return _blame.clip(f"{_blame.with_host(cause)}\n{traceback}".rstrip())


def describe_exit(code: int) -> str:
    if code >= 0:
        return f"the job's process exited with code {code}"
    name = {number.value: number.name for number in signal.Signals}.get(-code, f"signal {-code}")
    hint = ", as happens when memory runs out" if -code == signal.SIGKILL else ""
    return f"the job's process was killed by {name}{hint}"


def check_can_start(function: object) -> None:
    """Refuse here what could only fail once the children start."""
    if multiprocessing.current_process().daemon:
        raise Invalid("space.work starts processes, which a pool's worker may not; use space.jobs")
    if signal.getsignal(signal.SIGCHLD) == signal.SIG_IGN:
        raise Invalid(
            "SIGCHLD is ignored, so space.work could not learn how its processes end; "
            "call signal.signal(signal.SIGCHLD, signal.SIG_DFL) first"
        )
    if _context().get_start_method() != "fork":
        try:
            multiprocessing.reduction.ForkingPickler.dumps(function)
        except Exception as error:
            raise Invalid(
                f"processes are not forked here, so define the function in a module: {error}"
            ) from None


@contextmanager
def _taking_signals() -> Iterator[None]:
    """A new process inherits the mask of this thread, which takes no signals."""
    mask = signal.pthread_sigmask(signal.SIG_SETMASK, ())
    try:
        yield
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, mask)


def _context() -> Any:
    """Fork where that is safe, so that any function will do, unless the program has chosen."""
    chosen = multiprocessing.get_start_method(allow_none=True)
    return multiprocessing.get_context(chosen or ("fork" if sys.platform == "linux" else "spawn"))


def _after_fork_in_child() -> None:
    global _starting
    _starting = threading.Lock()


os.register_at_fork(after_in_child=_after_fork_in_child)
