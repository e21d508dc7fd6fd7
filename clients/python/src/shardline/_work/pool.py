"""A supervisor's children: starting them, hearing them, and saying why one died."""

from __future__ import annotations

import asyncio
import fcntl
import multiprocessing
import os
import signal
import sys
import time
from collections import deque
from collections.abc import Callable, Iterable
from contextlib import suppress
from typing import Any, Protocol

import msgpack

from .._jobs import blame
from .._log import warn
from ..errors import WorkerFailing
from . import child, procfs, reports
from .child import Ends
from .nursery import Nursery
from .queue import JobQueue

_PIPE_BYTES = 1 << 18
# How long a child gets to write its traceback before it is killed, and to exit by itself.
_TRACEBACK_SECONDS, _EXIT_SECONDS = 0.2, 2.0
# A process that waits for a dead file server may not even die of SIGKILL.
_DEATH_SECONDS = 10.0
_EXIT_POLL_SECONDS = 0.002
# How long no child may become ready while some are starting. A new interpreter has imports to do.
_FORK_SECONDS, _SPAWN_SECONDS, _STARTS_IN_A_ROW = 30.0, 600.0, 3
_STALL_SECONDS, _WARN_SECONDS = 2.0, 60.0
# An order holds two more open files until it is carried out.
_MOST_ORDERS = 16
_CUT_OFF = (
    "a job's process died, perhaps in the middle of a reply on one of the program's connections, "
    "so later jobs cannot use that; run the program again, or connect inside the function"
)


class Awaited(Protocol):
    """A report that a child's own calls may wait for."""

    @property
    def is_settled(self) -> bool: ...


class Child:
    def __init__(self, nursery: Nursery, queue: JobQueue, seat: int) -> None:
        self.seat = seat
        self.is_ready = False
        # When the last report of a job came. The present job began no earlier.
        self.reported_at = 0.0
        # The serial of the job for whose sake the child was killed, and whether it was deadlocked.
        self.overran: int | None = None
        self.is_deadlocked = False
        # Whether it was killed for not starting.
        self.is_late = False
        self.killed_at: float | None = None
        # How its main thread was last seen waiting, and since when.
        self.stall: tuple[list[str] | None, float] = None, 0.0
        self.awaited: deque[Awaited] = deque()
        self._settled = 0
        self._queue = queue
        self._unpacker = msgpack.Unpacker(use_list=False)
        self.reports, report_end = multiprocessing.Pipe(duplex=False)
        self._tracebacks, traceback_end = multiprocessing.Pipe(duplex=False)
        for pipe in self.reports, self._tracebacks:
            os.set_blocking(pipe.fileno(), False)
        if sys.platform == "linux":
            with suppress(PermissionError):  # the user has used up the allowance for large pipes
                fcntl.fcntl(self.reports, fcntl.F_SETPIPE_SZ, _PIPE_BYTES)
        ends = Ends(queue.access(seat), report_end, traceback_end)
        self.process, self.template = nursery.start(ends)

    @property
    def serial(self) -> int:
        """The last job that the child has taken."""
        return self._queue.last_taken(self.seat) if self.is_ready else 0

    @property
    def has_ended(self) -> bool:
        """A child that has been killed runs nothing more, even if it is still there."""
        is_stuck = self.killed_at is not None and time.monotonic() > self.killed_at + _DEATH_SECONDS
        return is_stuck or self.process.exitcode is not None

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

    def signal(self, number: int) -> None:
        if self.process.pid is not None and self.process.exitcode is None:
            with suppress(ProcessLookupError):
                os.kill(self.process.pid, number)

    def bury(self) -> tuple[int, str]:
        """After the child's end, end the programs that it left. Return its code and traceback."""
        pid, code = self.process.pid, self.process.exitcode
        if code is None:
            warn(f"process {pid} was killed and has not ended, so it is left behind")
        if pid is not None and self.template is None:
            procfs.kill_with_programs({pid})
        written = b""
        with suppress(BlockingIOError):
            written = os.read(self._tracebacks.fileno(), _PIPE_BYTES)
        self.reports.close()
        self._tracebacks.close()
        # The innermost frames come first, and those from the child's loop on say nothing.
        traceback = written.decode(errors="replace").partition(f'  File "{child.__file__}"')[0]
        return -signal.SIGKILL if code is None else code, traceback.strip()


class Pool:
    """Calls `on_reports` with what a child says, and then `on_death` with the cause of its end."""

    def __init__(
        self,
        nursery: Nursery,
        queue: JobQueue,
        on_reports: Callable[[Child, list[Any]], None],
        on_death: Callable[[Child, int, str], None],
    ) -> None:
        self.children: set[Child] = set()
        self._nursery, self._queue = nursery, queue
        self._on_reports, self._on_death = on_reports, on_death
        self._events = asyncio.get_running_loop()
        self._empty_seats: deque[int] = deque()
        # When a child last became ready, or none was starting.
        self._progress_at = self._stalls_checked_at = time.monotonic()
        self._late_starts = 0
        self._is_closing = False
        self._warned: set[str] = set()
        nursery.listen(self._bury_and_start)

    def start(self, seat: int) -> None:
        if not self._is_starting:
            self._progress_at = time.monotonic()
        self._empty_seats.append(seat)
        self._fill_seats()

    def stop_overrun(self, late: Child, serial: int) -> None:
        late.overran = serial
        late.signal(child.TRACEBACK_SIGNAL)
        self._events.call_later(_TRACEBACK_SECONDS, self._kill, [late])

    def see_off(self, leaving: Child) -> None:
        self._events.call_later(_EXIT_SECONDS, self._kill, [leaving])

    def reap(self) -> None:
        """Look for exits, since a program that a child has forked may keep its pipe open."""
        self._nursery.hear()
        self._bury_and_start()
        procfs.collect_orphans()

    def check_for_hangs(self) -> None:
        now = time.monotonic()
        if self._is_starting:
            self._check_starts(now - self._progress_at)
        if now > self._stalls_checked_at + _STALL_SECONDS:
            self._stalls_checked_at = now
            for each in self.children:
                if each.template and each.template.lacks_threads and each.overran is None:
                    self._check_stall(each, now)

    async def close(self, is_busy: Callable[[Child], bool]) -> None:
        """Kill the children that are in a job, and let the others exit."""
        self._is_closing = True
        self._queue.dismiss(len(self.children))
        deadline = time.monotonic() + _EXIT_SECONDS
        while self.children:
            is_late = time.monotonic() > deadline
            self._kill(
                each for each in self.children if is_busy(each) or not each.is_ready or is_late
            )
            if is_late:
                self._nursery.close()
            await asyncio.sleep(_EXIT_POLL_SECONDS)
            self.reap()

    def hear(self, speaker: Child) -> None:
        heard = speaker.read()
        if heard is not None:
            self._pass_on(speaker, heard)
        else:
            self._events.remove_reader(speaker.reports.fileno())
            self._events.call_later(_EXIT_POLL_SECONDS, self.reap)

    def _pass_on(self, speaker: Child, heard: list[Any]) -> None:
        if heard and not speaker.is_ready:
            self._progress_at, self._late_starts = time.monotonic(), 0
        others = [each for each in heard if each[0] != reports.CUT_OFF]
        self._on_reports(speaker, others)
        if len(others) < len(heard) and not self._is_closing:
            self._events.call_exception_handler({"exception": WorkerFailing(_CUT_OFF)})

    @property
    def _is_starting(self) -> bool:
        return bool(self._empty_seats) or not all(each.is_ready for each in self.children)

    def _bury_and_start(self) -> None:
        for each in [each for each in self.children if each.has_ended]:
            self._events.remove_reader(each.reports.fileno())
            while last_words := each.read():
                self._pass_on(each, last_words)
            self.children.remove(each)
            self._on_death(each, *each.bury())
        self._fill_seats()

    def _fill_seats(self) -> None:
        orders = sum(each.process.pid is None for each in self.children)
        while self._empty_seats and orders < _MOST_ORDERS and not self._is_closing:
            if not self._nursery.can_start():
                return
            started = Child(self._nursery, self._queue, self._empty_seats.popleft())
            orders += started.process.pid is None
            self.children.add(started)
            self._events.add_reader(started.reports.fileno(), self.hear, started)

    def _check_starts(self, waited: float) -> None:
        late = [each for each in self.children if not each.is_ready]
        limit = _SPAWN_SECONDS if any(each.template is None for each in late) else _FORK_SECONDS
        if waited < limit:
            if waited > _WARN_SECONDS:
                self._warn_once(f"a job's process has not started in {_WARN_SECONDS:g} s")
            return
        self._progress_at = time.monotonic()
        self._late_starts += 1
        if self._late_starts == _STARTS_IN_A_ROW:
            raise WorkerFailing(f"a job's process did not start in {_STARTS_IN_A_ROW} tries")
        warn(f"a job's process has not started in {limit:g} s, so another is tried")
        for each in late:
            each.is_late = True
        self._kill(late)
        for each in late:
            if each.template is not None:
                self._nursery.renew(each.template)
                if each.process.pid is None:
                    each.template.close()

    def _check_stall(self, suspect: Child, now: float) -> None:
        pid, serial = suspect.process.pid, suspect.serial
        if pid is None or not suspect.is_ready:
            return
        mark = procfs.waiting_mark(pid, [pid])
        if mark is None or self._queue.awaits_cluster(suspect.seat):
            suspect.stall = None, now
            return
        whole = procfs.waiting_mark(pid, procfs.waking_threads(pid))
        if (whole or mark) != suspect.stall[0]:
            suspect.stall = whole or mark, now
        elif whole:
            suspect.is_deadlocked = True
            self.stop_overrun(suspect, serial)
        elif now > suspect.stall[1] + _WARN_SECONDS:
            self._warn_once(
                f"a job has waited {_WARN_SECONDS:g} s for another thread. If that is one of the "
                'program\'s, a forked process lacks it: see `set_start_method("spawn")`'
            )

    def _warn_once(self, message: str) -> None:
        if message not in self._warned:
            self._warned.add(message)
            warn(message)

    def _kill(self, chosen: Iterable[Child]) -> None:
        doomed = {
            each.process.pid: each
            for each in chosen
            if each.process.pid and each in self.children and each.killed_at is None
        }
        procfs.kill_with_programs(doomed)
        for each in doomed.values():
            each.killed_at = time.monotonic()
            each.signal(signal.SIGKILL)


def describe_death(cause: str, traceback: str) -> str:
    return blame.clip(f"{blame.with_host(cause)}\n{traceback}".rstrip())


def describe_exit(code: int) -> str:
    if code >= 0:
        return f"the job's process exited with code {code}"
    name = {number.value: number.name for number in signal.Signals}.get(-code, f"signal {-code}")
    hint = ", as happens when memory runs out" if -code == signal.SIGKILL else ""
    return f"the job's process was killed by {name}{hint}"
