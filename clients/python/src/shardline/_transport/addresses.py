"""The addresses that a client has learned, for its copies in other processes."""

from __future__ import annotations

import mmap
import os
import zlib
from collections.abc import Sequence

import msgpack

_BYTES = 1 << 14
# Even names of the greatest length fit.
_MOST_ADDRESSES = 48
_CHECKSUM_BYTES = 4


class AddressBook:
    """Forks share it, so one that connects long after it was made still finds today's nodes.

    Only the process that made it writes for all.
    """

    def __init__(self) -> None:
        self._pid = os.getpid()
        self._shared = mmap.mmap(-1, _BYTES)
        self._own: list[str] = []

    def read(self) -> list[str]:
        page = self._shared[:]
        checksum, body = page[:_CHECKSUM_BYTES], page[_CHECKSUM_BYTES:]
        if checksum != _checksum(body):  # it is empty, or being written
            return self._own
        unpacker = msgpack.Unpacker()
        unpacker.feed(body)
        return list(dict.fromkeys((*self._own, *unpacker.unpack())))

    def write(self, addresses: Sequence[str]) -> None:
        self._own = list(addresses[:_MOST_ADDRESSES])
        body = msgpack.packb(self._own).ljust(_BYTES - _CHECKSUM_BYTES, b"\0")
        if self._pid == os.getpid() and _CHECKSUM_BYTES + len(body) == _BYTES:
            self._shared[:] = _checksum(body) + body


def _checksum(body: bytes) -> bytes:
    return zlib.crc32(body).to_bytes(_CHECKSUM_BYTES, "big")
