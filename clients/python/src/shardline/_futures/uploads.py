"""The large parts of an executor's calls. Equal ones are stored once, until no call needs them."""

from __future__ import annotations

import threading
import time
from collections import Counter
from collections.abc import Iterable
from typing import TYPE_CHECKING

from .packing import Large, Packed
from .tuples import Part

if TYPE_CHECKING:
    from ..blocking import Space

# A part outlasts its last call by this long, since the next call often has it too.
_SPARE_SECONDS = 30.0


class Uploads:
    def __init__(self, space: Space) -> None:
        self._space = space
        self._lock = threading.Lock()
        self._refs: dict[bytes, str] = {}
        self._hashes: dict[str, bytes] = {}
        self._users: Counter[str] = Counter()
        self._unused_since: dict[str, float] = {}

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
            ref = self._space.put(part.data)

    def release(self, held: Iterable[str]) -> None:
        with self._lock:
            for ref in held:
                self._users[ref] -= 1
                if not self._users[ref]:
                    del self._users[ref]
                    self._unused_since[ref] = time.monotonic()
        self.delete_unused(_SPARE_SECONDS)

    def delete_unused(self, for_seconds: float = 0) -> None:
        with self._lock:
            before = time.monotonic() - for_seconds
            unused = [ref for ref, since in self._unused_since.items() if since <= before]
            for ref in unused:
                del self._unused_since[ref]
                self._refs.pop(self._hashes.pop(ref), None)
        for ref in unused:
            self._space.delete_value(ref)
