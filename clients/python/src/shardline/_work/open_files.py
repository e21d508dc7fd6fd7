"""Keeps a later crash or stop from losing what finished jobs wrote to a child's files."""

from __future__ import annotations

import gc
import io
import os
import stat
import sys
import weakref
from collections.abc import Callable
from functools import partial
from itertools import chain
from types import FunctionType, ModuleType
from typing import Any

from .._log import warn

_WRITERS = io.TextIOWrapper, io.BufferedWriter, io.BufferedRandom
# These write their end only as they are closed.
_ARCHIVES = {"tarfile": "TarFile", "zipfile": "ZipFile"}
_COMPRESSORS = {
    "gzip": "GzipFile",
    "bz2": "BZ2File",
    "lzma": "LZMAFile",
    "compression.zstd": "ZstdFile",
}
_LAST_STANDARD_STREAM = 2


class OpenFiles(list["weakref.ref[Any]"]):
    """The files that are open for writing now."""

    def __init__(self) -> None:
        found = _instances(*_WRITERS), _instances(*_loaded(_COMPRESSORS))
        super().__init__(map(weakref.ref, filter(_writes_to_a_file, chain(*found))))

    def flush(self) -> None:
        for reference in self:
            if (file := reference()) is not None and _is_open(file):
                file.flush()


def close_compressed(pid: int) -> None:
    """Close them outermost first, in the process with this ID. Python's exit has no such order."""
    kinds = _loaded(_ARCHIVES | _COMPRESSORS)
    if pid != os.getpid() or not (found := kinds and _instances(*kinds)):
        return
    if any(map(_is_output, found)):
        _drop_writers((io.IOBase, *kinds))
    members = _instances(*_loaded({"zipfile": "_ZipWriteFile"}))
    texts = [
        each for each in _instances(io.TextIOWrapper) if _is_open(each) and each.buffer in members
    ]
    files: list[Any] = [
        *texts,
        *members,
        *(each for kind in kinds for each in found if isinstance(each, kind)),
    ]
    for step in OpenFiles().flush, *(each.close for each in files):
        try:
            step()
        except Exception as error:
            warn(f"a file could not be closed: {error}")


def _drop_writers(files: tuple[type, ...]) -> None:
    """Empty the program's variables, since a writer in one may hold rows until it is freed."""
    from .by_value.modules import Modules
    from .by_value.settings import is_plain

    kept = *files, type, FunctionType, type(len), ModuleType, str, bytes, int, float
    variables: list[tuple[int, Callable[[str, None], None], str]] = []
    for module, namespace in Modules((), copies_only_main=False).own.items():
        places: list[tuple[Any, Any]] = [(namespace, namespace.__setitem__)]
        places += [
            (vars(each), partial(setattr, each))
            for each in namespace.values()
            if type(each) in (type, FunctionType) and each.__module__ == module
        ]
        variables += [
            (_turn_of(value, kept), assign, name)
            for values, assign in places
            for name, value in reversed(list(values.items()))
            if not (
                name.startswith("__")
                or issubclass(type(value), kept)
                or hasattr(type(value), "__get__")
                or is_plain(value)
            )
        ]
    for turn in range(3):
        for its_turn, assign, name in variables:
            if its_turn == turn:
                assign(name, None)
        gc.collect()


def _turn_of(value: object, kept: tuple[type, ...]) -> int:
    """A finalizer that is written in Python may need other variables, so its holders go first."""
    seen, found = {id(value)}, [value]
    for each in found:
        if hasattr(type(each), "__del__"):
            return 0 if each is value else 1
        for part in gc.get_referents(each):
            if id(part) not in seen and not issubclass(type(part), kept):
                seen.add(id(part))
                found.append(part)
    return 2


def _loaded(classes: dict[str, str]) -> list[type]:
    return [
        getattr(sys.modules[each], name) for each, name in classes.items() if each in sys.modules
    ]


def _instances(*kinds: type) -> list[Any]:
    return [each for each in gc.get_objects() if issubclass(type(each), kinds)] if kinds else []


def _is_open(file: Any) -> bool:
    try:
        return not file.closed
    except ValueError:  # It was detached.
        return False


def _is_output(file: Any) -> bool:
    if isinstance(file, io.IOBase):
        return _is_open(file) and file.writable()
    return getattr(file, "mode", "r") != "r"


def _writes_to_a_file(file: Any) -> bool:
    """A flush of a pipe might wait for ever."""
    try:
        descriptor = file.fileno()
        is_file = stat.S_ISREG(os.fstat(descriptor).st_mode)
        return bool(is_file and descriptor > _LAST_STANDARD_STREAM and file.writable())
    except (AttributeError, OSError, ValueError):
        return False
