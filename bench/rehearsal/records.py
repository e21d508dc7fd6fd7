"""What each worker saw. A record is written unbuffered, so it outlives a killed worker."""

from __future__ import annotations

import enum
import struct
import time
from pathlib import Path

import shardline

# After the run, each machine sends its records to the checker as tuples.
RECORDS = ("records", bytes)
MACHINE = ("machine", int, int)  # its number, and how many of its workers crashed

COLUMNS = [("kind", "u1"), ("worker", "<u4"), ("value", "<i8"), ("at", "<f4"), ("wait", "<f4")]
_LAYOUT = struct.Struct("<BIqff")
_TUPLE_BYTES = _LAYOUT.size * 40_000


class Kind(enum.IntEnum):
    CONNECT = enum.auto()
    FIRST = enum.auto()  # a worker's first job starts; the value is the job, as for the next six
    NEXT = enum.auto()  # a later job starts; its wait runs from the last job's end
    URGENT = enum.auto()  # the job that has just started has a priority
    RETRIED = enum.auto()  # the job that has just started has failed before
    BROKEN = enum.auto()  # the broken program failed this job without starting it
    STORED = enum.auto()  # the cluster confirmed a finish
    LOST = enum.auto()  # the cluster refused a finish
    COUNTER_TAKE = enum.auto()  # the value is the count, as for the next
    COUNTER_PUT = enum.auto()
    NOTE_OUT = enum.auto()  # the value is the note, as for the next
    OPEN_TAKE = enum.auto()
    OPEN_PROBE = enum.auto()
    WRONG = enum.auto()  # an answer that cannot be right, during this job
    KILLED = enum.auto()
    GAVE_UP = enum.auto()  # the loop found that its own program is broken


STARTS = (Kind.FIRST, Kind.NEXT)


class Recorder:
    """Appends to one worker's file. A record's wait runs from the last `begin` or record."""

    def __init__(self, folder: Path, worker: int, start: float) -> None:
        self._file = (folder / f"{worker}.records").open("ab", buffering=0)
        self._worker, self._start = worker, start
        self.begin()

    def begin(self, at: float | None = None) -> None:
        self._began = time.monotonic() if at is None else at

    def record(self, kind: Kind, value: int = 0) -> None:
        wait = time.monotonic() - self._began
        at = time.time() - wait - self._start
        self._file.write(_LAYOUT.pack(kind, self._worker, value, at, wait))
        self.begin()


def send(space: shardline.Space, folder: Path, machine: int, crashed: int) -> None:
    data = b"".join(path.read_bytes() for path in folder.glob("*.records"))
    for offset in range(0, len(data), _TUPLE_BYTES):
        space.out("records", data[offset : offset + _TUPLE_BYTES])
    space.out("machine", machine, crashed)
