"""Chooses how children are made, and makes them another way when forked ones hang."""

from __future__ import annotations

import asyncio
import multiprocessing
import os
import resource
import signal
import sys
from collections.abc import Callable
from contextlib import ExitStack, suppress
from typing import TYPE_CHECKING, Protocol

from .._log import warn
from ..errors import Invalid
from . import child, procfs
from .child import Ends, Task
from .inheritance import Role
from .template import Forked, Template

if TYPE_CHECKING:
    from .fresh import Parcel

# This many copies of the program may each have caught a lock held. Then the job is to blame.
_DOUBTED_TEMPLATES = 3
_FILES_FOR_FORKED, _FILES_FOR_SPAWNED, _SPARE_FILES = 2, 4, 64
# Several loops may share the limit, and the program needs files too.
_HEADROOM = 4

# The program's own random states never advance, so only one child may ever go on from them.
_random_states_are_spent = False


class Started(Protocol):
    @property
    def pid(self) -> int | None: ...

    @property
    def exitcode(self) -> int | None: ...


class Nursery:
    """`open` is for the caller's thread, and on_caller has that thread call a function soon."""

    def __init__(
        self, task: Task, processes: int, on_caller: Callable[[Callable[[], None]], object]
    ) -> None:
        self._task, self._on_caller = task, on_caller
        self._forks = _forks()
        self._role = Role.CONNECTIONS if processes == 1 else Role.NOTHING
        self._last_forked: Forked | None = None
        self._templates: list[Template] = []
        self._parcel: Parcel | None = None
        self._wants_parcel = self._is_closed = False
        self.is_renewing = False
        self._on_news: Callable[[], object] = lambda: None

    def open(self) -> None:
        if sys.platform == "linux":
            self._templates.append(template := Template())
            template.start(self._task)
            if self._is_closed:
                template.close()

    def listen(self, on_news: Callable[[], object]) -> None:
        self._on_news = on_news
        for template in self._templates[-1:]:
            template.listen(on_news)

    def close(self) -> None:
        self._is_closed = True
        for template in self._templates:
            template.close()
        if self._parcel is not None:
            self._parcel.file.close()
        with ExitStack() as watches:
            for template in self._templates:
                if template.watch is not None:
                    watches.callback(template.watch.close)

    def hear(self) -> None:
        if not self.is_renewing:
            for template in self._templates[:-1]:
                if template.is_idle:
                    template.close()
            # News may start a renewal, whose template belongs to the caller's thread at first.
            for template in self._templates.copy():
                template.hear()

    def can_start(self) -> bool:
        for template in self._templates[-1:]:
            if template.is_closed:
                self.renew(template)
        return not self.is_renewing

    def start(self, ends: Ends) -> tuple[Started, Template | None]:
        """Return the child, and the template if it is forked from one."""
        if self._forks and self._parcel is None:
            self._last_forked = self._templates[-1].fork(ends, self._next_role())
            return self._last_forked, self._templates[-1]
        try:
            started = self._spawn(ends)
        finally:
            ends.close()
        for template in self._templates[-1:]:
            assert started.pid is not None
            template.guard(started.pid)
        return started, None

    def note_deadlock(self, template: Template, traceback: str) -> bool:
        """Make later children differently. Return whether the fork may have been the cause."""
        if f"{os.sep}polars{os.sep}" in traceback:
            if not self._wants_parcel:
                warn("Polars does not work in a forked process, so jobs will run in new ones")
                self._wants_parcel = True
                self.renew(self._templates[-1])
            return True
        self.renew(template)
        return self._templates.index(template) < _DOUBTED_TEMPLATES

    def renew(self, template: Template) -> None:
        """Have the caller's thread copy the program again, unless it has since this template."""
        if self.is_renewing or template is not self._templates[-1]:
            return
        self.is_renewing, events = True, asyncio.get_running_loop()

        def make() -> None:
            failure = None
            try:
                if self._wants_parcel and self._parcel is None:
                    from .fresh import Parcel

                    self._parcel = Parcel(self._task)
                if not self._is_closed:
                    self.open()
            except Exception as error:
                failure = error
            with suppress(RuntimeError):  # the supervisor has ended
                events.call_soon_threadsafe(resume, failure)

        def resume(failure: Exception | None) -> None:
            if failure is not None:
                raise failure
            self.is_renewing = False
            self.listen(self._on_news)
            if self._wants_parcel and self._parcel is None:
                self.renew(self._templates[-1])
            self._on_news()

        self._on_caller(make)

    def _next_role(self) -> Role:
        global _random_states_are_spent
        if Role.CONNECTIONS not in self._role:
            return self._role
        if self._last_forked is not None and self._last_forked.exitcode != 0:
            self._role |= Role.AFTER_CRASH
        if _random_states_are_spent:
            return self._role
        _random_states_are_spent = True
        return self._role | Role.RANDOM_STATES

    def _spawn(self, ends: Ends) -> Started:
        # A new process inherits the mask of this thread, which takes no signals.
        mask = signal.pthread_sigmask(signal.SIG_SETMASK, ())
        try:
            if self._parcel is not None:
                from .fresh import Fresh

                return Fresh(self._parcel, ends)
            process = multiprocessing.get_context("spawn").Process(
                target=child.main, args=(self._task, ends), name="shardline"
            )
            process.start()
            return process
        finally:
            signal.pthread_sigmask(signal.SIG_SETMASK, mask)


def check_can_start(function: object) -> None:
    """Refuse here what could only fail once the children start."""
    if multiprocessing.current_process().daemon:
        raise Invalid("space.work starts processes, which a pool's worker may not; use space.jobs")
    if signal.getsignal(signal.SIGCHLD) == signal.SIG_IGN:
        raise Invalid(
            "SIGCHLD is ignored, so space.work could not learn how its processes end; "
            "call signal.signal(signal.SIGCHLD, signal.SIG_DFL) first"
        )
    if not _forks():
        try:
            multiprocessing.reduction.ForkingPickler.dumps(function)
        except Exception as error:
            raise Invalid(
                f"processes are not forked here, so define the function in a module: {error}"
            ) from None


def allow_open_files(processes: int) -> None:
    """Raise the soft limit if this many children would crowd it."""
    soft, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    most = sys.maxsize if hard == resource.RLIM_INFINITY else hard
    in_use = len(procfs.numbers_in("/dev/fd")) + _SPARE_FILES
    needed = processes * (_FILES_FOR_FORKED if _forks() else _FILES_FOR_SPAWNED)
    if in_use + needed > most:
        raise Invalid(
            f"{processes} processes need {in_use + needed} open files, and `ulimit -Hn` is {most}"
        )
    for wanted in min(most, in_use + _HEADROOM * needed), in_use + needed:
        with suppress(ValueError, OSError):  # macOS has a further limit
            if 0 <= soft < wanted:
                resource.setrlimit(resource.RLIMIT_NOFILE, (wanted, hard))
            return


def _forks() -> bool:
    """Only "spawn" shows a choice: the first use of multiprocessing sets Python's own default."""
    return sys.platform == "linux" and multiprocessing.get_start_method(allow_none=True) != "spawn"
