"""Whether the program that calls `load` has finished with a file that it still has open."""

import fcntl
import gc
import io
import os
import tempfile
import threading
from contextlib import suppress
from typing import Any

_BUFFERED = (io.TextIOWrapper, io.BufferedWriter, io.BufferedRandom)


def flush_if_finished(path: str) -> bool:
    """Flush the program's files at path, and return True, if it cannot be in the middle of a row.

    It cannot if its only thread is the one that waits for the load. A temporary file counts as
    finished too, since it cannot be closed first.
    """
    descriptors = _writing_descriptors(path)
    if not descriptors:
        return False
    objects = gc.get_objects()
    is_alone = all(
        thread is threading.current_thread() or thread.name == "shardline"
        for thread in threading.enumerate()
    )
    if not is_alone and not any(
        type(each) is tempfile._TemporaryFileWrapper and _descriptor(each) in descriptors
        for each in objects
    ):
        return False
    for each in objects:
        if issubclass(type(each), _BUFFERED) and _descriptor(each) in descriptors:
            each.flush()
    return True


def _writing_descriptors(path: str) -> set[int]:
    """Find none where there is no /proc, since `shardline load` sees no writers there either."""
    found, wanted = set(), os.stat(path)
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
