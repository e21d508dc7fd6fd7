"""The files that the program which calls `load` still has open for writing."""

import fcntl
import gc
import io
import os
import stat
import tempfile
import threading
from contextlib import suppress
from typing import Any

_BUFFERED = (io.TextIOWrapper, io.BufferedWriter, io.BufferedRandom)


def flush_own_files(path: str) -> bool:
    """Flush the program's files at path, and return whether it cannot be in the middle of a row.

    It cannot if its only thread is the one that waits for the load. A temporary file counts as
    finished too, since it cannot be closed first. Otherwise the flush may write half a row, which
    the command holds back.
    """
    descriptors = _writing_descriptors(path)
    if not descriptors:
        return False
    objects = gc.get_objects()
    is_alone = all(
        thread is threading.current_thread() or thread.name == "shardline"
        for thread in threading.enumerate()
    )
    is_finished = is_alone or any(
        type(each) is tempfile._TemporaryFileWrapper and _descriptor(each) in descriptors
        for each in objects
    )
    for each in objects:
        if issubclass(type(each), _BUFFERED) and _descriptor(each) in descriptors:
            with suppress(ValueError):  # another thread has closed it
                if is_finished or _has_lock(each):
                    each.flush()
    return is_finished


def _has_lock(file: Any) -> bool:
    """A compressor has none, so a flush could damage what another thread is writing through it."""
    buffer = file.buffer if isinstance(file, io.TextIOWrapper) else file
    return isinstance(getattr(buffer, "raw", None), io.FileIO)


def _writing_descriptors(path: str) -> set[int]:
    """Find none where there is no /proc, since `shardline load` sees no writers there either."""
    found: set[int] = set()
    wanted = os.stat(path)
    if not stat.S_ISREG(wanted.st_mode):  # the flush of a full pipe would wait for the load
        return found
    with suppress(FileNotFoundError):
        for descriptor in map(int, os.listdir("/proc/self/fd")):
            with suppress(OSError):  # it has been closed
                mode = fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_ACCMODE
                if mode != os.O_RDONLY and os.path.samestat(os.fstat(descriptor), wanted):
                    found.add(descriptor)
    return found


def _descriptor(file: Any) -> int | None:
    with suppress(AttributeError, OSError, ValueError):
        return int(file.fileno())
    return None
