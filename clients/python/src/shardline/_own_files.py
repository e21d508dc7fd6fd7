"""Whether the program that calls `load` has finished with a file that it still has open."""

import asyncio
import fcntl
import gc
import io
import os
import sys
import tempfile
import threading
import traceback
from collections.abc import Iterator
from contextlib import suppress
from types import FrameType
from typing import Any

from ._installed import is_installed

_BUFFERED = (io.TextIOWrapper, io.BufferedWriter, io.BufferedRandom)
_FILES = (*_BUFFERED, io.FileIO, tempfile._TemporaryFileWrapper)


def flush_if_finished(path: str) -> bool:
    """Flush the program's files at path, and return True, if it cannot be in the middle of a row.

    It cannot unless another thread or task is at work for the program, or has such a file in hand.
    Those that a notebook or a library keeps for itself do neither.
    """
    descriptors = _writing_descriptors(path)
    if not descriptors or any(
        _may_write(frame, descriptors) for frame in _frames_beside_the_caller()
    ):
        return False
    for each in gc.get_objects():
        if issubclass(type(each), _BUFFERED) and _descriptor(each) in descriptors:
            each.flush()
    return True


def _frames_beside_the_caller() -> Iterator[FrameType]:
    for thread, innermost in sys._current_frames().items():
        if thread != threading.get_ident():
            yield from (frame for frame, _ in traceback.walk_stack(innermost))
    with suppress(RuntimeError):  # the caller has no event loop
        for task in asyncio.all_tasks() - {asyncio.current_task()}:
            yield from task.get_stack()


def _may_write(frame: FrameType, descriptors: set[int]) -> bool:
    if frame.f_globals.get("__package__") == __package__:
        return False
    return not is_installed(frame.f_code.co_filename) or any(
        issubclass(type(each), _FILES) and _descriptor(each) in descriptors
        for each in list(frame.f_locals.values())
    )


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
