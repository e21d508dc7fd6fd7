"""Keeps a later crash or stop from losing what finished jobs wrote to a child's files."""

from __future__ import annotations

import gc
import io
import os
import stat
import weakref
from typing import Any

_WRITERS = io.TextIOWrapper, io.BufferedWriter, io.BufferedRandom
_LAST_STANDARD_STREAM = 2


class OpenFiles(list["weakref.ref[Any]"]):
    """The files that are open for writing now."""

    def __init__(self) -> None:
        found = (each for each in gc.get_objects() if issubclass(type(each), _WRITERS))
        super().__init__(map(weakref.ref, filter(_writes_to_a_file, found)))

    def flush(self) -> None:
        for reference in self:
            if (file := reference()) is not None and _is_open(file):
                file.flush()


def _is_open(file: Any) -> bool:
    try:
        return not file.closed
    except ValueError:  # It was detached.
        return False


def _writes_to_a_file(file: Any) -> bool:
    """A flush of a pipe might wait for ever."""
    try:
        descriptor = file.fileno()
        is_file = stat.S_ISREG(os.fstat(descriptor).st_mode)
        return bool(is_file and descriptor > _LAST_STANDARD_STREAM and file.writable())
    except (AttributeError, OSError, ValueError):
        return False
