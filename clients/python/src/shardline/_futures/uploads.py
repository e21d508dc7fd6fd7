"""The large parts of an executor's calls. Equal ones are stored once, until no call needs them."""

from __future__ import annotations

import math
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import partial
from typing import TYPE_CHECKING, TypeVar

from ..errors import DiskFull, ShardlineError
from .packing import Large, Packed
from .tuples import Part

if TYPE_CHECKING:
    from ..blocking import Space

T = TypeVar("T")

# A part outlasts its last call by this long, since the next call often has it too.
_SPARE_SECONDS = 30.0
# All shards have heard by then that room was made.
_SPREAD_SECONDS = 5.0


class Uploads:
    def __init__(self, space: Space, lock: threading.RLock) -> None:
        """It shares the executor's lock, since a signal handler could take two in any order."""
        self._space, self._lock = space, lock
        self._refs: dict[bytes, str] = {}
        self._hashes: dict[str, bytes] = {}
        self._users: Counter[str] = Counter()
        self._unused_since: dict[str, float] = {}
        self._deleted_at = -math.inf

    def store(self, packed: Packed, held: list[str]) -> list[Part]:
        """Return the parts for a tuple, and add to held the references that must be released."""
        return [self._hold(each, held) if isinstance(each, Large) else each for each in packed]

    def _hold(self, part: Large, held: list[str]) -> str:
        digest, ref = part.hash, None
        while True:
            with self._lock:
                if ref := ref or self._refs.get(digest):
                    self._refs[digest], self._hashes[ref] = ref, digest
                    self._users[ref] += 1
                    self._unused_since.pop(ref, None)
                    held.append(ref)
                    return ref
            ref = self.making_room(partial(self._space.put, part.data))

    def making_room(self, write: Callable[[], T]) -> T:
        """Give up the unused parts if the space is too full for a write."""
        while True:
            try:
                return write()
            except DiskFull:
                self.delete_unused()
                if time.monotonic() - self._deleted_at > _SPREAD_SECONDS:
                    raise
            time.sleep(_SPREAD_SECONDS / 20)

    def release(self, held: Iterable[str]) -> None:
        with self._lock:
            for ref in held:
                self._users[ref] -= 1
                if not self._users[ref]:
                    del self._users[ref]
                    self._unused_since[ref] = time.monotonic()

    def release_all(self) -> None:
        with self._lock:
            self.release(list(self._users.elements()))

    def stop_sharing(self) -> None:
        """Give later calls none of the parts that are stored now."""
        with self._lock:
            self._refs.clear()

    def delete_stale(self, timeout: float) -> None:
        if self._unused_since:
            with suppress(ShardlineError):  # The next time will do.
                self.delete_unused(timeout, _SPARE_SECONDS)

    def delete_unused(self, timeout: float | None = None, for_seconds: float = 0) -> None:
        before = time.monotonic() - for_seconds
        while True:
            with self._lock:
                ref, since = next(iter(self._unused_since.items()), ("", math.inf))
                if since > before:
                    return
                if self._refs.get(digest := self._hashes.pop(ref, b"")) == ref:
                    del self._refs[digest]
            self._space.delete_value(ref, timeout=timeout)
            with self._lock:
                self._unused_since.pop(ref, None)
                self._deleted_at = time.monotonic()
