"""The queue of jobs that a supervisor's children share.

A job's fields are in a temporary file, and a pipe holds one fixed-size ticket for each job that
has not started. Whoever reads a ticket owns the job. So the supervisor takes unstarted jobs back
by reading the pipe itself, whatever the children are doing, and no lock can be left held.

A child reads its ticket straight into shared memory, where it stays. The supervisor therefore
knows which job a child had, even if that child was killed before it ran another instruction.
"""

from __future__ import annotations

import mmap
import os
import select
import struct
import tempfile
import threading
import weakref
from collections.abc import Sequence
from contextlib import suppress
from multiprocessing.connection import Connection
from typing import NamedTuple

# A ticket is a job's serial number, from 1, and where its bytes are in the file.
_TICKET = struct.Struct("=QII")
_EXIT_TICKET = bytes(_TICKET.size)
# The file starts with each child's seat: its last ticket, settled count and unanswered calls.
_SEAT_WORDS, _SETTLED_WORD, _CALLS_WORD, _WORD_BYTES = 8, 2, 3, 8
_SEAT_BYTES = _SEAT_WORDS * _WORD_BYTES
_PIPE_READ_BYTES = 1 << 16


class Extent:
    """A part of the file. It is not written again while anything refers to it."""

    def __init__(self, start: int, end: int) -> None:
        self.start, self.end = start, end


class Access(NamedTuple):
    """What a child needs to use the queue. Connections carry descriptors to a new process."""

    file: Connection
    tickets: Connection
    seat: int


class JobQueue:
    """The supervisor's end."""

    def __init__(self, seats: int) -> None:
        self._seats_bytes = seats * _SEAT_BYTES
        self._file = Connection(temporary_file())
        os.ftruncate(self._file.fileno(), self._seats_bytes)
        memory = mmap.mmap(self._file.fileno(), self._seats_bytes)
        self._words = memoryview(memory).cast("Q")
        reader, self._writer = os.pipe()
        os.set_blocking(reader, False)
        os.set_blocking(self._writer, False)
        self._reader = Connection(reader, writable=False)
        self._extents: weakref.WeakSet[Extent] = weakref.WeakSet()

    def access(self, seat: int) -> Access:
        """Prepare a seat for a new child."""
        self.set_settled(seat, 0)
        self._words[seat * _SEAT_WORDS + _CALLS_WORD] = 0
        return Access(self._file, self._reader, seat)

    def put(self, first_serial: int, jobs: Sequence[bytes]) -> tuple[Extent, int]:
        """Queue jobs with consecutive serials. Return their extent, and how many found room."""
        data = b"".join(jobs)
        extent = self._allocate(len(data))
        written = 0
        while written < len(data):
            written += os.pwrite(self._file.fileno(), data[written:], extent.start + written)
        tickets, offset = bytearray(), extent.start
        for serial, job in enumerate(jobs, first_serial):
            tickets += _TICKET.pack(serial, offset, len(job))
            offset += len(job)
        return extent, self._write(tickets) // _TICKET.size

    def take_back(self) -> list[int]:
        """Return the serials of all unstarted jobs, which no child can now start."""
        tickets = b""
        with suppress(BlockingIOError):
            while True:
                tickets += os.read(self._reader.fileno(), _PIPE_READ_BYTES)
        return [serial for serial, _, _ in _TICKET.iter_unpack(tickets)]

    def last_taken(self, seat: int) -> int:
        return self._words[seat * _SEAT_WORDS]

    def awaits_cluster(self, seat: int) -> bool:
        return self._words[seat * _SEAT_WORDS + _CALLS_WORD] != 0

    def has_started(self, serial: int) -> bool:
        return max(self._words[::_SEAT_WORDS]) >= serial

    def set_settled(self, seat: int, count: int) -> None:
        """Tell a child how many of its reports, from the first, need no more waiting for."""
        self._words[seat * _SEAT_WORDS + _SETTLED_WORD] = count

    def dismiss(self, children: int) -> None:
        self._write(_EXIT_TICKET * children)

    def close(self) -> None:
        self._file.close()
        self._reader.close()
        os.close(self._writer)

    def _write(self, tickets: bytes | bytearray) -> int:
        """Write in pieces that a pipe takes whole, so that nobody reads half a ticket."""
        written = 0
        with suppress(BlockingIOError):
            while written < len(tickets):
                written += os.write(self._writer, tickets[written : written + select.PIPE_BUF])
        return written

    def _allocate(self, size: int) -> Extent:
        start = self._seats_bytes
        for used_from, used_to in sorted((extent.start, extent.end) for extent in self._extents):
            if used_from - start >= size:
                break
            start = used_to
        extent = Extent(start, start + size)
        self._extents.add(extent)
        return extent


class Seat:
    """A child's end."""

    def __init__(self, access: Access, supervisor_gone: int) -> None:
        self._access = access  # it owns the descriptors
        self._file, self._tickets = access.file.fileno(), access.tickets.fileno()
        start = access.seat * _SEAT_BYTES
        seat = memoryview(mmap.mmap(self._file, start + _SEAT_BYTES))[start:]
        self._ticket, self._words = seat[: _TICKET.size], seat.cast("Q")
        self._supervisor_gone = supervisor_gone
        self._counting = threading.RLock()
        self._poll = select.poll()
        self._poll.register(self._tickets, select.POLLIN)
        self._poll.register(supervisor_gone, select.POLLIN)

    @property
    def settled(self) -> int:
        return self._words[_SETTLED_WORD]

    def add_unanswered_calls(self, count: int) -> None:
        with self._counting:
            self._words[_CALLS_WORD] += count

    def take(self) -> tuple[int, bytes] | None:
        """Wait for a job, and return its serial and bytes, or None if the child must exit."""
        while True:
            try:
                size = os.readv(self._tickets, (self._ticket,))
            except BlockingIOError:
                if self._supervisor_gone in dict(self._poll.poll()):
                    return None
            else:
                serial, offset, length = _TICKET.unpack(self._ticket)
                return (serial, os.pread(self._file, length, offset)) if size and serial else None


def temporary_file() -> int:
    """Prefer memory, so that a full or slow temporary folder cannot stop a worker."""
    if hasattr(os, "memfd_create"):
        return os.memfd_create("shardline jobs")
    with tempfile.TemporaryFile() as file:
        return os.dup(file.fileno())
