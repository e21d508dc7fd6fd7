"""The progress bar, which counts the whole campaign's jobs and not only this worker's."""

from __future__ import annotations

import shutil
import threading
from collections.abc import Iterator
from contextlib import contextmanager

from tqdm import tqdm

from .._transport.wire import Message


class _Tqdm(tqdm):  # type: ignore[type-arg]
    monitor_interval = 0


# The default lock is multiprocessing's, and making it would fix the program's start method.
_Tqdm.set_lock(threading.RLock())


class Bar:
    def __init__(self) -> None:
        # A new terminal may say that it has no size, and would then be shown nothing.
        columns, rows = shutil.get_terminal_size()
        self._bar = _Tqdm(unit="job", ncols=(columns or 80) - 1, nrows=rows or 24, miniters=0)
        self._left = self._fall = 0

    def show(self, event: Message) -> None:
        left, finished_here = (
            event.get("waiting", 0) + event.get("claimed", 0),
            event.get("finished", 0),
        )
        self._fall += max(self._left - left, 0)
        self._left = left
        # While jobs are being added, the fall in their number says too little.
        ended = max(self._fall, finished_here) - self._bar.n
        self._bar.total = self._bar.n + ended + left
        self._bar.set_postfix(
            here=str(finished_here), parked=str(event.get("parked", 0)), refresh=False
        )
        self._bar.update(ended)

    @contextmanager
    def hidden(self) -> Iterator[None]:
        self._bar.clear()
        yield
        self._bar.refresh()

    def close(self) -> None:
        self._bar.close()
