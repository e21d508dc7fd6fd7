"""Registers the backend "shardline", with which joblib runs its calls on the newest executor."""

from __future__ import annotations

from collections.abc import Callable
from concurrent.futures import Future
from typing import Any

from joblib import register_parallel_backend
from joblib.parallel import AutoBatchingMixin, ParallelBackendBase

from ..errors import Invalid
from .caller import Caller
from .future import Future as CallFuture

# Nobody knows how many workers a space has. joblib keeps twice this many calls on their way.
_ALL_WORKERS = 128


class _Backend(AutoBatchingMixin, ParallelBackendBase):  # type: ignore[misc]
    default_n_jobs = -1
    supports_retrieve_callback = True

    def effective_n_jobs(self, n_jobs: int | None) -> int:
        return n_jobs if n_jobs and n_jobs > 0 else _ALL_WORKERS

    def configure(self, n_jobs: int = 1, parallel: object = None, **_: object) -> int:
        from .executor import in_use

        if not in_use:
            raise Invalid("this backend needs an open executor; use `with space.executor():`")
        self.parallel, self._executor = parallel, in_use[-1]
        self._unfinished: set[CallFuture[Any]] = set()
        return self.effective_n_jobs(n_jobs)

    def start_call(self) -> None:
        """joblib submits all but its first tasks from callbacks, which run on another thread."""
        self._caller = Caller()

    def submit(
        self, func: Callable[[], object], callback: Callable[[Future[Any]], object]
    ) -> Future[Any]:
        try:
            future = self._caller.run(self._executor.submit, func)
        except Exception as error:  # joblib submits from callbacks, where it would only be logged.
            failed: Future[Any] = Future()
            failed.set_exception(error)
            failed.add_done_callback(callback)
            return failed
        self._unfinished.add(future)
        future.add_done_callback(self._unfinished.discard)
        future.add_done_callback(callback)
        return future

    apply_async = submit  # Its name before joblib 1.5.

    def retrieve_result_callback(self, future: Future[Any]) -> object:
        return future.result()

    def abort_everything(self, ensure_ready: bool = True) -> None:
        for future in self._unfinished.copy():
            future._give_up()

    def terminate(self) -> None:
        self.reset_batch_stats()


register_parallel_backend("shardline", _Backend)
