"""The futures that an executor gives out."""

from __future__ import annotations

import concurrent.futures
import sys
from collections.abc import Callable
from functools import partial
from typing import TYPE_CHECKING, Any, TypeVar

from .._log import warn
from .._threads import call_back, is_own_thread
from ..errors import Refused

if TYPE_CHECKING:
    from .executor import Executor

T = TypeVar("T")
Reader = Callable[[], tuple[Any, BaseException | None]]
"""Unpickles an outcome, and returns its result and its exception."""


class Future(concurrent.futures.Future[T]):
    # The executor's lock guards these. `_cancellers` counts the threads that wait in `cancel`.
    _is_stored = _is_withdrawn = False
    _refusal: Refused | None = None
    _cancellers = 0

    def __init__(self, executor: Executor, number: int, held: list[str]) -> None:
        super().__init__()
        self._executor, self._number, self._held = executor, number, held

    def cancel(self) -> bool:
        """Cancel the call unless a worker holds it, and return whether that is confirmed."""
        # This is how asyncio passes a task's cancellation on. It must not block the event loop.
        if sys._getframe(1).f_globals.get("__name__") == "asyncio.futures":
            self._give_up()
        elif not self.done():
            self._executor._cancel([self])
        return self._is_withdrawn

    def add_done_callback(self, fn: Callable[[Future[T]], object]) -> None:
        super().add_done_callback(partial(_call_back, fn))

    def _give_up(self) -> None:
        """Note that its reader has left. A named call goes on, and any other is withdrawn soon."""
        if not self._executor._mailbox.keeps_outcomes:
            self._executor._ask_to_withdraw(self)

    def _mark_cancelled(self) -> None:
        try:
            super().cancel()
        finally:
            self.set_running_or_notify_cancel()

    def _set_outcome(self, read: Reader) -> None:
        try:
            result, error = read()
        except BaseException as unreadable:
            result, error = None, unreadable
        if error is None:
            self.set_result(result)
        else:
            self.set_exception(error)

    def _read(self) -> None:
        """Unpickle an outcome that has been put off."""


class EarlierFuture(Future[Any]):
    """That of an earlier program. It is read on demand, since its class may not be defined yet."""

    _is_stored = True
    _reader: Reader | None = None

    def result(self, timeout: float | None = None) -> Any:
        self.exception(timeout)
        return super().result()

    def exception(self, timeout: float | None = None) -> BaseException | None:
        super().exception(timeout)
        self._read()
        return super().exception()

    def __repr__(self) -> str:
        self._read()
        return super().__repr__()

    def _set_outcome(self, read: Reader) -> None:
        self._reader = read
        self.set_result(None)

    def _read(self) -> None:
        with self._condition:
            if self._reader is not None and self.done():
                try:
                    self._result, self._exception = self._reader()
                    self._reader = None
                except Exception as unreadable:  # The next look tries again.
                    self._exception = unreadable


class StandIn(concurrent.futures.Future[Any]):
    """What the standard `map` gets, since it cancels whatever its reader leaves."""

    def __init__(self, future: Future[Any]) -> None:
        super().__init__()
        self._future = future

    def result(self, timeout: float | None = None) -> Any:
        return self._future.result(timeout)

    def cancel(self) -> bool:
        self._future._give_up()
        return False


def _call_back(callback: Callable[[Future[T]], object], future: Future[T]) -> None:
    """The standard future logs only an `Exception`. Anything else would end the thread."""
    try:
        future._read()
        call_back(callback, future)
    except BaseException as error:
        if isinstance(error, Exception) or not is_own_thread():
            raise
        warn("a future's callback failed", error)
