"""Rebuilds in a worker's child what `packing` has made."""

from __future__ import annotations

import gc
import io
import os
import pickle
import resource
import sys
import warnings
import zlib
from collections.abc import Callable, Sequence
from functools import cache, lru_cache, partial
from types import ModuleType
from typing import Any, NamedTuple

from cloudpickle.cloudpickle import _DYNAMIC_CLASS_TRACKER_BY_ID

from .._transport.lifecycle import Client
from .._work import imports, randomness
from .._work.by_value import rebuild, settings, unsent
from .._work.by_value.caught import watch_errors
from .._work.job import NeedsNewChild, WorkJob
from . import natives
from .surroundings import Surroundings, Wanted, constant

MARK = b"\x02"
"""Starts a function's header. A call of release 0.4 has none, and starts with a pickle."""
PYTHON = f"{sys.implementation.name} {sys.version_info.major}.{sys.version_info.minor}"

# A function and its module form a cycle, and the collector counts objects and not their bytes.
_MOST_UNCOLLECTED_BYTES = 64 << 20
# Copies with finalizers are never freed, so a child that has them ends once it has grown by this.
_MOST_GROWTH_BYTES = 256 << 20
_RUSAGE_UNIT_BYTES = 1 if sys.platform == "darwin" else 1024


class _Header(NamedTuple):
    modules: list[dict[str, Any]]
    wanted: Wanted


@lru_cache(maxsize=8)
def _read_header(data: bytes) -> _Header:
    python, outline, apart = pickle.loads(zlib.decompress(data[len(MARK) :]))
    if python != PYTHON:
        raise RuntimeError(
            f"the call comes from {python}, and this worker runs {PYTHON}; start the workers of "
            "its space with the program's Python"
        )
    wanted = {key: cache(partial(pickle.loads, value)) for key, value in apart.items()}
    return _Header([rebuild.first_variables(*each) for each in outline], wanted)


class _Reader(rebuild.Reader):
    def __init__(self) -> None:
        self._file = io.BytesIO()
        super().__init__(self._file)

    def begin(self, parts: Sequence[bytes]) -> Any:
        """Go on with these parts, and return their first object."""
        io.BytesIO.__init__(self._file, parts[0])
        self._parts = parts
        return self.load()

    def persistent_load(self, value: Any) -> object:
        if type(value) is not tuple:
            return value
        index, is_writable = value
        return bytearray(self._parts[index]) if is_writable else self._parts[index]


class Stage:
    """Holds one call at a time. Each gets new modules and classes, and so sees no other's."""

    def __init__(self) -> None:
        self._surroundings = Surroundings()
        self._undo: list[settings.Undo] = []
        self._seeds: dict[str, int] = {}
        self.classes: dict[str, type] = {}
        self._uncollected_bytes = self._first_peak_bytes = 0

    def load(self, function: Sequence[bytes], arguments: Sequence[bytes]) -> partial[Any]:
        """Return the call, ready to run. Call `clear` afterwards, also if this raises."""
        if self._uncollected_bytes > _MOST_UNCOLLECTED_BYTES:
            gc.collect()
            self._uncollected_bytes = 0
        self._uncollected_bytes += sum(map(len, (*function, *arguments)))
        # The last call's filters might turn a warning of an import into an error.
        filters, warnings.filters = warnings.filters, [("ignore", None, Warning, None, 0)]
        reader = _Reader()
        try:
            if function[0].startswith(MARK):
                header = _read_header(function[0])
                call = self._read(reader, header, function[1:], arguments)
            else:
                header, call = _Header([], {}), self._read_old(function, arguments)
        finally:
            warnings.filters = filters
        if _DYNAMIC_CLASS_TRACKER_BY_ID:
            self.classes = dict(_DYNAMIC_CLASS_TRACKER_BY_ID)
        self._apply(header.wanted, reader)
        for name, seed in self._seeds.items():
            self._after_import(name, partial(randomness.set_seed, seed))
        if unsent.natives:
            self._undo.append(watch_errors(natives.refuse_if_cause_of))
        self._surroundings.begin(reader)
        return call

    def _read(
        self,
        reader: _Reader,
        header: _Header,
        function: Sequence[bytes],
        arguments: Sequence[bytes],
    ) -> partial[Any]:
        self._surroundings.add_modules(header.modules)
        called = reader.begin(function)
        reader.finish()
        if arguments[0]:
            args, keys, self._seeds = reader.begin(arguments)
            reader.finish()
        else:
            args, keys, self._seeds = pickle.loads(arguments[1])
        return partial(_call, called, args, keys)

    def _read_old(self, function: Sequence[bytes], arguments: Sequence[bytes]) -> partial[Any]:
        """Read a call that release 0.4 has stored, whose two pickles are separate."""

        def read(parts: Sequence[bytes]) -> Any:
            reader = _Reader()
            if type(first := reader.begin(parts)) is tuple:
                return first, {}
            self._surroundings.add_modules([rebuild.first_variables(each, []) for each in first])
            value = reader.load()
            while reader.load():
                pass
            rebuild.complete(*reader.load())
            return value

        return partial(_call, read(function), *read(arguments))

    def _apply(self, wanted: Wanted, reader: _Reader) -> None:
        others = []
        for name, restore, value in reader.settings:
            if restore is settings.write_known:
                wanted = {**wanted, value[0]: constant(value[1])}
            elif restore is refuse_import and name in self._surroundings.at_start:
                continue
            elif restore is refuse_import and self._surroundings.was_loaded_before(name):
                raise NeedsNewChild(f"only a new process can tell whether the call uses {name}")
            else:
                others.append((name, partial(self._change, restore, value, name in sys.modules)))
        self._surroundings.apply(wanted, reader.late)
        for name, hook in others:
            self._after_import(name, hook)

    def _after_import(self, name: str, hook: Callable[[ModuleType], None]) -> None:
        self._undo.append(partial(imports.withdraw, name, hook))
        imports.after_import(name, hook)

    def _change(self, restore: Any, value: object, was_loaded: bool, module: ModuleType) -> None:
        try:
            undo = restore(module, value=value)
        except BaseException:
            # An error inside an import leaves the library half loaded.
            WorkJob._is_childs_last |= not was_loaded
            raise
        if undo:
            self._undo.append(undo)

    def clear(self) -> None:
        """Remove the call. If some of it stays, this process makes way for a new one."""
        try:
            self._surroundings.restore(self._undo)
        except Exception:
            WorkJob._is_childs_last = True
        self._seeds, self.classes = {}, {}
        _DYNAMIC_CLASS_TRACKER_BY_ID.clear()
        unsent.natives.clear()
        rebuild.forget()
        if rebuild.has_kept_for_good:
            peak = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * _RUSAGE_UNIT_BYTES
            self._first_peak_bytes = self._first_peak_bytes or peak
            WorkJob._is_childs_last |= peak > self._first_peak_bytes + _MOST_GROWTH_BYTES


def _call(function: Any, args: tuple[object, ...], keys: dict[str, object]) -> object:
    return function(*args, **keys)


def version_of(file: os.stat_result) -> tuple[int, int]:
    return file.st_size, file.st_mtime_ns


# Stored calls name the following functions.


def workers_client() -> Client:
    """Return a copy, which a function may close."""
    client: Client = pickle.loads(pickle.dumps(WorkJob._client))
    return client


def same_mapped_array(version: tuple[int, int], path: str, *rest: Any) -> object:
    if version_of(os.stat(path)) != version:
        raise OSError(
            f"{path} is not the file that the program had mapped when it submitted the call; "
            "leave it unchanged on a shared disk, or copy the array with numpy.array"
        )
    return rebuild.mapped_array(path, *rest)


def if_installed(pickled: bytes) -> object:
    """A notebook's logs have formats from libraries that a worker need not have."""
    try:
        return pickle.loads(pickled)
    except ImportError:
        return None


def set_formats(_: ModuleType, value: dict[str, str]) -> None:
    """The environment is restored after every call."""
    os.environ.update(value)


def refuse_import(_: ModuleType, value: str) -> None:
    """Refuse a library that the call does not name, so that only its import shows its use."""
    unsent.refuse(value)
