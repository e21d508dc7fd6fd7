"""The objects that plain pickling would refuse for no good reason, or would copy wrongly."""

from __future__ import annotations

import contextvars
import io
import mmap
import os
import random
import struct
import sys
import threading
import weakref
from collections.abc import Callable, Iterator
from concurrent.futures import Executor
from contextlib import contextmanager, suppress
from itertools import pairwise
from operator import attrgetter
from typing import Any

from ..._libraries import if_imported
from . import rebuild
from .unsent import REMEDY

Reduced = tuple[Any, ...]

_GENERATOR = (
    "is a random generator, whose copies would draw the same numbers in every child; make it "
    "in the job from a seed of the job's own, or without a seed in setup=, whose value is job.state"
)
# A child has its own of each, and `settings` or `randomness` sees to its state.
_PER_PROCESS = {
    "sys": "stdout stderr __stdout__ __stderr__",
    "os": "environ",
    "random": "_inst",
    "numpy.random": "mtrand._rand",
    "torch": "default_generator",
    "mpmath": "mp",
    "matplotlib": "rcParams",
    "pandas": "options",
}
_LOCKS = {type(threading.Lock()): "Lock", type(threading.RLock()): "RLock"}
# Their copies would wait for threads that are not there.
_OF_THREADS = threading.Thread, threading.Condition, threading.Event, Executor
_WEAK_MAPS = weakref.WeakKeyDictionary, weakref.WeakValueDictionary


class Unsendable(Exception):
    """Its text goes on from the name of the object."""

    is_native = False
    """Native code may ask for this very type, or for the object's memory."""


def cannot_copy(value: object, *, is_native: bool = False) -> Unsendable:
    kind = type(value)
    name = f"{kind.__module__}.{kind.__qualname__}".removeprefix("builtins.")
    trouble = Unsendable(f"is a {name}, which cannot be copied to another process; {REMEDY}")
    trouble.is_native = is_native
    return trouble


def is_buffer(value: Any) -> bool:
    with suppress(TypeError, ValueError), memoryview(value):
        return True
    return False


def weakly_held(value: Any) -> list[object]:
    """Return what a weak collection has, which perhaps nothing else keeps alive in a child."""
    if issubclass(type(value), weakref.WeakValueDictionary):
        return list(value.values())
    return list(value) if issubclass(type(value), (*_WEAK_MAPS, weakref.WeakSet)) else []


class Objects:
    def __init__(self, describe: Callable[[object, str], str], shared: dict[int, object]) -> None:
        """describe makes a whole message of an object and the text of its `Unsendable`.

        Views of the shared arrays stay views. Any other is copied without the rest of its array.
        """
        self._describe, self._shared = describe, shared
        self._views: dict[int, list[Any]] = {}
        self._per_process = {
            id(value): (module, name)
            for module, names in _PER_PROCESS.items()
            for name in reversed(names.split())
            for value in _loaded(module, name)
        }
        self._generators = (
            random.Random,
            *_loaded("numpy.random", "Generator", "RandomState", "BitGenerator"),
            *_loaded("torch", "Generator"),
        )
        self._seeds = _loaded("numpy.random", "SeedSequence")
        self._random = *self._generators, *self._seeds
        # A copy of a native library would hold an address in this process.
        self._uncopyable = (
            *_OF_THREADS,
            *_loaded("ctypes", "CDLL"),
            *_loaded("unittest.mock", "NonCallableMock"),
        )
        self._arrays = _loaded("numpy", "ndarray")

    def follow(self, first: Objects) -> None:
        """Go on from first. A view of an array that it has copied whole stays a view."""
        self._views = {key: list(views) for key, views in first._views.items()}
        whole = {
            key: each for key, views in self._views.items() for each in views if id(each) == key
        }
        self._shared = first._shared | whole

    def is_random(self, value: object) -> bool:
        """Return whether value is a generator or a seed that the program has made."""
        if not issubclass(type(value), self._random):
            return False
        return id(value) not in self._per_process and type(value) is not random.SystemRandom

    def reduce(self, value: Any) -> Reduced | None:
        """Return how to rebuild a value, or None if pickle knows. It may raise `Unsendable`."""
        kind = type(value)
        if place := self._per_process.get(id(value)):
            return attrgetter(place[1]), (sys.modules[place[0]],)
        if kind is random.SystemRandom:
            return kind, ()
        if issubclass(kind, self._generators):
            raise Unsendable(_GENERATOR)
        if kind in self._seeds:
            return rebuild.seed_sequence, (value.state, self._describe(value, _GENERATOR))
        if issubclass(kind, self._arrays):
            return _reduce_array(value) or self._reduce_view(value)
        if kind.__base__ is not None and kind.__base__.__module__ == "Boost.Python":
            return _reduce_native_enum(value)
        if kind in _LOCKS:
            return getattr(threading, _LOCKS[kind]), ()
        if kind is struct.Struct:
            return kind, (value.format,)
        if kind in _WEAK_MAPS:
            return kind, (), None, None, iter(list(value.items()))
        if kind is contextvars.ContextVar:
            return _reduce_context_variable(value)
        if issubclass(kind, threading.local) and kind.__init__ is threading.local.__init__:
            return kind, (), dict(vars(value)), None, None, rebuild.set_attributes
        if issubclass(kind, self._uncopyable) or _is_open_file(kind) or _is_shared_memory(value):
            raise cannot_copy(value, is_native=is_buffer(value) or kind.__module__ == "_io")
        return None

    def _reduce_view(self, array: Any) -> Reduced | None:
        root = _root(array)
        if array.dtype.hasobject or not (root.flags.forc and root.flags.writeable and array.size):
            return None
        if id(root) not in self._shared:
            self._views.setdefault(id(root), []).append(array)
        elif array is not root and type(array).__reduce__ is self._arrays[0].__reduce__:
            offset = array.ctypes.data - root.ctypes.data
            return rebuild.view, (type(array), root, offset, _layout(array), array.flags.writeable)
        return None

    def separated(self) -> dict[int, object]:
        """Return the arrays, by ID, of which overlapping parts have been copied separately."""
        return {key: _root(views[0]) for key, views in self._views.items() if _overlap(views)}


def _overlap(views: list[Any]) -> bool:
    def bounds(view: Any) -> tuple[int, int]:
        spans = [(length - 1) * step for length, step in zip(view.shape, view.strides, strict=True)]
        start = view.ctypes.data + sum(each for each in spans if each < 0)
        return start, start + sum(map(abs, spans)) + view.itemsize

    return len(views) > 1 and any(a[1] > b[0] for a, b in pairwise(sorted(map(bounds, views))))


def _root(array: Any) -> Any:
    while isinstance(array.base, sys.modules["numpy"].ndarray):
        array = array.base
    return array


def _layout(array: Any) -> dict[str, object]:
    return {"shape": array.shape, "dtype": array.dtype, "strides": array.strides}


def _reduce_native_enum(value: Any) -> Reduced | None:
    """A pickled member of one of RDKit's enums loses its name and its identity."""
    kind: Any = type(value)
    if issubclass(kind, int) and kind.values.get(int(value)) is value:
        return getattr, (kind, value.name)
    return None


def _loaded(module: str, *names: str) -> tuple[Any, ...]:
    """Return these attributes of a module, or none if the program has not imported it."""
    try:
        return tuple(attrgetter(name)(sys.modules[module]) for name in names)
    except (KeyError, AttributeError):
        return ()


def _is_open_file(kind: type) -> bool:
    """Some would be pickled as their descriptor's number, or as a text of their contents."""
    return hasattr(kind, "fileno") and not issubclass(kind, (io.StringIO, io.BytesIO))


def _is_shared_memory(value: object) -> bool:
    """What a job wrote to a copy would never reach the program."""
    if isinstance(value, memoryview):
        return not value.readonly and _is_shared_memory(value.obj)
    is_ctypes = any(base.__module__ == "_ctypes" for base in type(value).__mro__)
    return type(value) is mmap.mmap or (is_ctypes and hasattr(value, "_wrapper"))


def _reduce_array(array: Any) -> Reduced | None:
    """Have a child map the same file as the program, so that they share its memory."""
    numpy, root = sys.modules["numpy"], _root(array)
    mode, path = getattr(root, "mode", None), getattr(root, "filename", None)
    is_mapped = type(root) is numpy.memmap and type(array) in (numpy.ndarray, numpy.memmap)
    if is_mapped and mode != "c" and path and os.path.exists(path) and array.size:
        offset = root.offset + array.ctypes.data - root.ctypes.data
        return rebuild.mapped_array, (path, "r" if mode == "r" else "r+", offset, _layout(array))
    if array.flags.writeable and mode != "c" and _is_shared_memory(root.base):
        trouble = Unsendable(
            f"is an array in shared memory, which a copy would not share; {REMEDY}"
        )
        trouble.is_native = True
        raise trouble
    return None


def _reduce_context_variable(variable: contextvars.ContextVar[object]) -> Reduced:
    default, value = {}, []
    with suppress(LookupError):
        value.append(variable.get())
        default["default"] = contextvars.Context().run(variable.get)
    return rebuild.context_variable, (variable.name, default, value)


@contextmanager
def whole_molecules() -> Iterator[None]:
    """By default RDKit pickles no properties, and rounds coordinates."""
    if not (chem := if_imported("rdkit.Chem")):
        yield
        return
    before, options = chem.GetDefaultPickleProperties(), chem.PropertyPickleOptions
    chem.SetDefaultPickleProperties(options.AllProps | options.CoordsAsDouble)
    try:
        yield
    finally:
        chem.SetDefaultPickleProperties(before)
