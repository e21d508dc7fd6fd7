"""A `concurrent.futures.Executor` whose calls are jobs in a space."""

from __future__ import annotations

import atexit
import concurrent.futures
import os
import re
import threading
import time
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from functools import partial
from importlib import import_module
from typing import Any, ParamSpec, TypeVar

from .._requests.fields import Tuple
from .._requests.operations import check_name
from .._threads import call_back, start_thread
from .._transport import lifecycle
from .._values import new_transfer
from .._work.imports import after_import
from ..blocking import Space
from ..errors import Closed, Crashed, Invalid, Refused, ShardlineError
from . import outcomes, run, tuples
from .mailbox import Mailbox, NamedMailbox
from .packing import Copy, Packed, Packer
from .uploads import Uploads

P = ParamSpec("P")
T = TypeVar("T")

_NAME = re.compile(r"[^.].{,49}")
# A named executor's batch must fit in one tuple.
_BATCH_BYTES, _CALL_BYTES = 512 << 10, 256
# How long a program that is ending waits for its calls to be withdrawn.
_LEAVING_SECONDS = 2.0

in_use: list[Executor] = []
"""The executors that have not ended, the newest last."""


class Future(concurrent.futures.Future[T]):
    def __init__(self, executor: Executor, number: int, held: list[str]) -> None:
        super().__init__()
        self._executor, self._number, self._held = executor, number, held

    def cancel(self) -> bool:
        """Cancel the call unless a worker holds it."""
        if not self.done():
            self._executor._cancel(self._number)
        return self.cancelled()

    def add_done_callback(self, fn: Callable[[Future[T]], object]) -> None:
        super().add_done_callback(partial(call_back, fn))

    def _mark_cancelled(self) -> None:
        super().cancel()
        self.set_running_or_notify_cancel()


class Executor(concurrent.futures.Executor):
    """Runs functions on the workers of a space. `Space.executor` makes one."""

    def __init__(self, space: Space, name: str | None, processes: int) -> None:
        if name is not None and not _NAME.fullmatch(check_name("name", name)):
            raise Invalid("an executor's name has at most 50 characters, and no dot first")
        if not isinstance(processes, int) or processes < 0:
            raise Invalid(f"processes must be an int, at least 0, not {processes!r}")
        self.name, self.processes = name or os.urandom(12).hex(), processes
        # Closing a connection of its own is what ends its threads.
        given = space._client
        self._space = Space(lifecycle.Client(given.target, given.cluster, given.book), space.name)
        given.link()
        self._mailbox = (NamedMailbox if name else Mailbox)(self._space, self.name)
        self._packer, self._uploads = Packer(given), Uploads(self._space)
        self._lock = threading.RLock()
        self._has_unsent, self._has_sent = (threading.Condition(self._lock) for _ in range(2))
        self._unsent: deque[Tuple] = deque()
        # Numbers rise with the time, so that they order a name's calls.
        self._last_number = self._last_sent = time.time_ns()
        self._pending: dict[int, Future[Any]] = {}
        self._kept: dict[int, Future[Any]] = {}
        self._is_shut_down = False
        self._broken_by: BaseException | None = None
        self._attached = threading.Event()
        # Its caller and the collector both hear of a cancellation, and the first marks the future.
        self._cancelling = threading.RLock()

        lifecycle.before_closing[self._leave] = given
        in_use.append(self)
        report_crashes = partial(self._mailbox.report_crashes, self._deliver)
        for loop in self._send, self._collect, report_crashes:
            start_thread(partial(self._guard, loop))
        if processes:
            work = partial(self._space.work, run.NAME, *tuples.CALLS, **run.OPTIONS)
            threading.Thread(
                target=self._guard, args=[partial(work, processes=processes)], daemon=True
            ).start()

    def submit(self, fn: Callable[P, T], /, *args: P.args, **kwargs: P.kwargs) -> Future[T]:
        """Have a worker call fn, with its variables as they are now."""
        future = self._submit(*self._packer.function(fn).call(args, kwargs))
        if self._mailbox.keeps_outcomes:
            self._await_sending()
        return future

    def map(self, fn: Callable[..., T], *iterables: Iterable[Any], **options: Any) -> Iterator[T]:
        """This copies fn once for all its calls."""
        results = _Mapper(self, self._packer.function(fn)).map(fn, *iterables, **options)
        if self._mailbox.keeps_outcomes:
            self._await_sending()
        return results

    def futures(self) -> list[Future[Any]]:
        """Return all of a name's futures, oldest first. Without a name, return the unfinished."""
        self._attached.wait()
        with self._lock:
            return [future for _, future in sorted((self._kept or self._pending).items())]

    def clear(self) -> None:
        """Cancel the calls that no worker holds, wait for the others, and delete what is kept."""
        self._cancel_all()
        concurrent.futures.wait(self.futures())
        self._mailbox.clear()
        self._uploads.delete_unused()
        self._kept.clear()

    def shutdown(self, wait: bool = True, *, cancel_futures: bool = False) -> None:
        with self._lock:
            self._is_shut_down = True
        if cancel_futures:
            self._cancel_all()
        if not wait:
            start_thread(self.shutdown)
            return
        concurrent.futures.wait(self.futures())
        self._leave()

    # Sending calls.

    def _submit(self, function: Packed, arguments: Packed) -> Future[Any]:
        self._attached.wait()
        held: list[str] = []
        try:
            self._check_open()
            parts = [
                tuples.join(*self._uploads.store(each, held)) for each in (function, arguments)
            ]
            with self._lock:
                self._check_open()
                self._last_number = number = max(self._last_number + 1, time.time_ns())
                future: Future[Any] = self._add_future(number, held)
                self._unsent.append((tuples.CALL, self.name, number, *parts))
                self._has_unsent.notify()
                return future
        except Exception:
            with suppress(Closed):
                self._uploads.release(held)
            raise

    def _check_open(self) -> None:
        if self._is_shut_down:
            raise RuntimeError("cannot schedule new futures after shutdown")
        if self._broken_by is not None:
            raise self._broken_by

    def _add_future(self, number: int, held: list[str]) -> Future[Any]:
        future = self._pending[number] = Future(self, number, held)
        if self._mailbox.keeps_outcomes:
            self._kept[number] = future
        return future

    def _send(self) -> None:
        while calls := self._next_batch():
            try:
                self._mailbox.send(calls)
            except Refused as refusal:
                start_thread(partial(self._refuse, calls, refusal))  # A callback may submit.
            with self._lock:
                self._last_sent = calls[-1][2]
                self._has_sent.notify_all()

    def _refuse(self, calls: list[Tuple], refusal: Refused) -> None:
        for call in calls:
            if future := self._end(call[2]):
                future.set_exception(refusal)

    def _next_batch(self) -> list[Tuple]:
        calls, size = [], 0
        with self._lock:
            self._has_unsent.wait_for(lambda: self._unsent or self._broken_by)
            while self._unsent and size < _BATCH_BYTES:
                calls.append(call := self._unsent.popleft())
                size += _CALL_BYTES + len(call[3]) + len(call[4])
        return calls

    def _await_sending(self) -> None:
        with self._lock:
            last = self._last_number
            self._has_sent.wait_for(lambda: self._last_sent >= last or self._broken_by)

    def _cancel(self, number: object) -> bool:
        """Cancel a call that matches number, and return whether there was one."""
        self._await_sending()
        cancelled = None if self._broken_by else self._mailbox.cancel(number)
        if cancelled is not None:
            self._note_cancelled(cancelled)
        return cancelled is not None

    def _note_cancelled(self, number: int) -> None:
        with self._cancelling:
            if future := self._end(number):
                future._mark_cancelled()

    def _cancel_all(self) -> None:
        self._attached.wait()
        while self._pending and self._cancel(int):
            pass

    # Collecting outcomes.

    def _collect(self) -> None:
        for number in self._mailbox.earlier_calls():
            with self._lock:
                self._add_future(number, [])
        self._attached.set()
        for outcome in self._mailbox.outcomes():
            self._deliver(outcome)

    def _deliver(self, outcome: Tuple) -> None:
        _, number, ending, joined = outcome
        if ending == tuples.CANCELLED:
            self._note_cancelled(number)
        elif number in self._pending:
            is_result, value = self._read(ending, tuples.split(joined)[0])
            if future := self._end(number):
                (future.set_result if is_result else future.set_exception)(value)

    def _read(self, ending: int, part: tuples.Part) -> tuple[bool, Any]:
        """Return True and a result, or False and an exception."""
        try:
            data = part if isinstance(part, bytes) else self._fetch(part)
            if ending == tuples.CRASHED:
                return False, Crashed(data.decode())
            if ending == tuples.RAISED:
                return False, outcomes.read_error(data, self._packer.client)
            return True, outcomes.read_result(data, self._packer.client)
        except Exception as error:
            return False, error

    def _fetch(self, ref: str) -> bytes:
        data = new_transfer(self._space._client, None).get(ref, is_used_once=True)
        if not self._mailbox.keeps_outcomes:
            self._space.delete_value(ref)
        return data

    def _end(self, number: int) -> Future[Any] | None:
        """Return the future if it is now the caller's to complete."""
        with self._lock:
            future = self._pending.pop(number, None)
        if future and future._held:
            with suppress(ShardlineError):  # That leaves a value, which `values` lists.
                self._uploads.release(future._held)
        return future

    # Ending.

    def _guard(self, loop: Callable[[], object]) -> None:
        try:
            loop()
        except Exception as cause:
            self._break(cause)

    def _break(self, cause: Exception) -> list[Future[Any]]:
        """Fail the unfinished futures, and return them."""
        with self._lock:
            if self._broken_by is None:
                self._broken_by = concurrent.futures.BrokenExecutor(
                    f"the executor has ended: {cause}"
                )
                self._broken_by.__cause__ = cause
            left, self._pending = list(self._pending.values()), {}
            self._unsent.clear()
            self._has_unsent.notify()
            self._has_sent.notify_all()
        self._attached.set()
        for future in left:
            future.set_exception(self._broken_by)
        return left

    def _leave(self) -> None:
        """End at once. A name's calls go on, and any others are withdrawn."""
        if lifecycle.before_closing.pop(self._leave, None) is None:
            return
        in_use.remove(self)
        left = self._break(Closed("the client was closed"))
        with self._space, suppress(ShardlineError):
            if not self._mailbox.keeps_outcomes:
                self._space.cancel(
                    tuples.CALL, self.name, int, bytes, bytes, timeout=_LEAVING_SECONDS
                )
                self._uploads.release(ref for future in left for ref in future._held)
                self._mailbox.clear()
            self._uploads.delete_unused()


class _Mapper(concurrent.futures.Executor):
    """Submits calls of a function that has been packed."""

    def __init__(self, executor: Executor, function: Copy) -> None:
        self._executor, self._function = executor, function

    def submit(
        self, _fn: Callable[P, T], /, *args: P.args, **kwargs: P.kwargs
    ) -> concurrent.futures.Future[T]:
        future = self._executor._submit(*self._function.call(args, kwargs))
        return _Shielded(future) if self._executor._mailbox.keeps_outcomes else future


class _Shielded(concurrent.futures.Future[Any]):
    """Stands for a stored call, since the standard `map` cancels whatever its reader leaves."""

    def __init__(self, future: Future[Any]) -> None:
        super().__init__()
        self._future = future

    def result(self, timeout: float | None = None) -> Any:
        return self._future.result(timeout)


@atexit.register
def _await_unnamed() -> None:
    for executor in list(in_use):
        if not executor._mailbox.keeps_outcomes:
            executor.shutdown()


os.register_at_fork(after_in_child=in_use.clear)
after_import("joblib", lambda _: import_module(f"{__package__}.joblib_backend"))
