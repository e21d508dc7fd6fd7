"""The files that the program which calls `load` still has open for writing."""

import fcntl
import gc
import io
import os
import re
import stat
import threading
from contextlib import suppress
from fnmatch import fnmatchcase
from typing import Any

from ..errors import Invalid

_BUFFERED = (io.TextIOWrapper, io.BufferedWriter, io.BufferedRandom)


def path_of_finished(file: Any) -> str:
    """Flush a file object whose owner has declared it finished, and return its path."""
    name = getattr(file, "name", None)
    if not isinstance(name, (str, bytes, os.PathLike)) or not os.path.isfile(name):
        raise Invalid("this file has no path; use a NamedTemporaryFile, or pass its rows")
    path, descriptor = os.fsdecode(name), _descriptor(file)
    if file.closed:
        return path
    if descriptor is None or not os.path.samestat(os.fstat(descriptor), os.stat(path)):
        raise Invalid(f"this file is not the one at {path!r}; pass its path, or its rows")
    if file.writable():
        file.flush()
    elif os.lseek(descriptor, 0, os.SEEK_CUR):
        raise Invalid("a part of this file has been read; pass its path, with skip= if need be")
    return path


def flush_own_files(descriptors: set[int]) -> bool:
    """Flush these files of the program, and return whether it cannot be in the middle of a row.

    It cannot if its only thread is the one that waits for the load. Otherwise the flush may write
    half a row, which the command holds back.
    """
    is_finished = all(
        thread is threading.current_thread() or thread.name == "shardline"
        for thread in threading.enumerate()
    )
    for each in gc.get_objects():
        if issubclass(type(each), _BUFFERED) and _descriptor(each) in descriptors:
            with suppress(ValueError):  # another thread has closed it
                if is_finished or _has_lock(each):
                    each.flush()
    return is_finished


def _has_lock(file: Any) -> bool:
    """A compressor has none, so a flush could damage what another thread is writing through it."""
    buffer = file.buffer if isinstance(file, io.TextIOWrapper) else file
    return isinstance(getattr(buffer, "raw", None), io.FileIO)


def open_for_writing(paths: list[str]) -> set[int]:
    """Return the descriptors that write to these files, or to those of a folder or pattern.

    It finds none where there is no /proc, since `shardline load` sees no writers there either.
    """
    files = [os.stat(path) for path in paths if os.path.isfile(path)]
    patterns = [_widened(path) for path in paths if not os.path.isfile(path)]
    found: set[int] = set()
    with suppress(FileNotFoundError):
        for descriptor in map(int, os.listdir("/proc/self/fd")):
            with suppress(OSError):  # it has been closed
                status, name = os.fstat(descriptor), os.readlink(f"/proc/self/fd/{descriptor}")
                mode = fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_ACCMODE
                # The flush of a full pipe would wait for the load.
                if mode == os.O_RDONLY or not stat.S_ISREG(status.st_mode):
                    continue
                if any(os.path.samestat(status, file) for file in files) or any(
                    fnmatchcase(name, pattern) for pattern in patterns
                ):
                    found.add(descriptor)
    return found


def _widened(path: str) -> str:
    """Return a pattern for fnmatch that covers the files of a folder or pattern."""
    return re.sub(r"\*\*/|\{.*\}|\[.*\]", "*", os.path.realpath(path)) + "*"


def _descriptor(file: Any) -> int | None:
    with suppress(AttributeError, OSError, ValueError):
        return int(file.fileno())
    return None
