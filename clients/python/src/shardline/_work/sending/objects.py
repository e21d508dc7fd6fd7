"""Mends what plain pickling would get wrong, or would refuse for no good reason."""

from __future__ import annotations

import collections
import contextvars
import copyreg
import functools
import io
import mmap
import os
import pickle
import random
import struct
import sys
import threading
import weakref
from collections.abc import Iterator
from concurrent.futures import Executor
from contextlib import contextmanager, suppress
from itertools import pairwise
from operator import attrgetter
from types import FunctionType
from typing import Any

from ..._libraries import if_imported
from . import exceptions
from .program import namespace_of

Reduced = tuple[Any, ...]
CACHE = type(functools.cache(abs))
LOCKS = {type(threading.Lock()): "Lock", type(threading.RLock()): "RLock"}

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
_PICKLING = "__reduce_ex__", "__reduce__", "__getstate__"
_WEAK_MAPS = weakref.WeakKeyDictionary, weakref.WeakValueDictionary
_CONTAINERS = collections.OrderedDict, collections.defaultdict, dict, list
_molecules = threading.RLock()
os.register_at_fork(after_in_child=_molecules._at_fork_reinit)  # type: ignore[attr-defined]

thread_values: contextvars.ContextVar[dict[int, dict[str, Any]]]
thread_values = contextvars.ContextVar("thread_values")
"""If one thread sends for another, the first contents that were read of each `threading.local`."""


class Unsendable(Exception):
    """Its text goes on from the name of the object."""


class Kinds:
    """The classes and objects that need care, among those of the loaded libraries."""

    def __init__(self) -> None:
        self.per_process = {
            id(value): (module, name, value)
            for module, names in _PER_PROCESS.items()
            for name in reversed(names.split())
            for value in _loaded(module, name)
        }
        self.arrays = _loaded("numpy", "ndarray")
        self.molecules = _loaded("rdkit.Chem", "Mol")
        self.mocks = _loaded("unittest.mock", "NonCallableMock")
        self.managed = _loaded("multiprocessing.managers", "BaseProxy")
        self._generators = (
            random.Random,
            *_loaded("numpy.random", "Generator", "RandomState", "BitGenerator", "SeedSequence"),
            *_loaded("torch", "Generator"),
        )
        # Their copies would wait for threads that are not there, or hold an address here.
        self._uncopyable = (
            *(threading.Thread, threading.Condition, threading.Event, Executor),
            *_loaded("ctypes", "CDLL"),
            *self.mocks,
        )

    def is_generator(self, value: object) -> bool:
        """Return whether value is a random generator that the program has made."""
        if not issubclass(type(value), self._generators):
            return False
        return id(value) not in self.per_process and type(value) is not random.SystemRandom

    def check(self, value: Any) -> None:
        """Raise `Unsendable` for what pickle might accept, although its copy would not work."""
        kind = type(value)
        is_open = hasattr(kind, "fileno") and not issubclass(kind, (io.StringIO, io.BytesIO))
        if is_open or issubclass(kind, self._uncopyable):
            raise Unsendable(f"holds a {name_of(kind)}, which cannot be copied to another process")
        self.check_memory(value)

    def check_memory(self, value: Any) -> None:
        """What a job wrote to a copy of shared memory would never reach the program."""
        if issubclass(type(value), self.arrays):
            if not value.flags.writeable or isinstance(root(value), sys.modules["numpy"].memmap):
                return
            value = root(value).base
        while type(value) is memoryview and not value.readonly:
            value = value.obj
        is_ctypes = any(base.__module__ == "_ctypes" for base in type(value).__mro__)
        if type(value) is mmap.mmap or (is_ctypes and hasattr(value, "_wrapper")):
            raise Unsendable("is in shared memory, which a child would not share")


_kinds = 0, Kinds.__new__(Kinds)


def kinds() -> Kinds:
    global _kinds
    if _kinds[0] != (count := len(sys.modules)):
        _kinds = count, Kinds()
    return _kinds[1]


def name_of(kind: type) -> str:
    return f"{kind.__module__}.{kind.__qualname__}".removeprefix("builtins.")


def _loaded(module: str, *names: str) -> tuple[Any, ...]:
    """Return these attributes of a module, or none if the program has not imported it."""
    try:
        return tuple(attrgetter(name)(sys.modules[module]) for name in names)
    except (KeyError, AttributeError):
        return ()


def reduce(value: Any) -> Reduced | None:
    """Return how to rebuild an object that is no function or class, or None if pickle knows."""
    kind = type(value)
    if place := kinds().per_process.get(id(value)):
        return attrgetter(place[1]), (sys.modules[place[0]],)
    if kind.__module__ == "Boost.Python":  # Pickle refuses RDKit's functions.
        home = sys.modules.get(getattr(value, "__module__", ""))
        return (getattr, (home, value.__name__)) if value in namespace_of(home).values() else None
    if kind.__base__ is not None and kind.__base__.__module__ == "Boost.Python":
        # A pickled member of one of RDKit's enums loses its name and its identity.
        is_member = issubclass(kind, int) and kind.values.get(int(value)) is value  # type: ignore[attr-defined]
        return (getattr, (kind, value.name)) if is_member else None
    if kind in LOCKS:
        return getattr(threading, LOCKS[kind]), ()
    if kind is random.SystemRandom:
        return kind, ()
    if kind is struct.Struct:
        return kind, (value.format,)
    if kind in _WEAK_MAPS:
        return kind, (), None, None, iter(list(value.items()))
    if kind is functools.cached_property:  # Before Python 3.12 it has a lock.
        return kind, (value.func,), {"attrname": value.attrname}
    if kind.__name__ == "ForwardRef" and kind.__module__ in ("typing", "annotationlib"):
        return kind, (value.__forward_arg__,)
    if kind is contextvars.ContextVar:
        return _reduce_context_variable(value)
    if issubclass(kind, threading.local) and kind.__init__ is threading.local.__init__:
        return kind, (), thread_values.get({}).setdefault(id(value), dict(vars(value)))
    if kind in copyreg.dispatch_table:
        return None
    if issubclass(kind, BaseException):
        return exceptions.reduce(value)
    if reduced := _keep_attributes(value) if kind.__dictoffset__ else None:
        return reduced
    if is_python(kind, "__getattr__") and not hasattr(kind, "__setstate__"):
        # Pickle would ask the empty copy for `__setstate__`, which may never end.
        reduced = value.__reduce_ex__(pickle.HIGHEST_PROTOCOL)
        return (*reduced, _set_plainly) if type(reduced) is tuple and len(reduced) == 5 else None
    return None


def _set_plainly(value: Any, state: Any) -> None:
    attributes, slots = state if type(state) is tuple else (state, {})
    namespace_of(value).update(attributes or {})
    for each in slots.items():
        object.__setattr__(value, *each)


def _keep_attributes(value: Any) -> Reduced | None:
    """A base class such as NumPy's array pickles none of the attributes that a subclass adds."""
    kind, attributes = type(value), namespace_of(value)
    owner = next(each for each in kind.__mro__ if any(name in vars(each) for name in _PICKLING))
    base = next((each for each in kind.__mro__ if each in _CONTAINERS), None)
    if base and base is not kind and owner in (object, base) and not hasattr(kind, "__setstate__"):
        return _reduce_container(value, base)
    if name_of(owner).startswith("pandas."):
        attributes = {name: each for name, each in attributes.items() if name[:1] != "_"}
    elif owner is object or (
        owner.__dictoffset__ and owner not in (collections.Counter, random.Random)
    ):
        return None
    if not attributes or isinstance(reduced := value.__reduce_ex__(pickle.HIGHEST_PROTOCOL), str):
        return None
    make, arguments, state, items, pairs = (*reduced, None, None, None)[:5]
    if any(attributes.keys() <= each for each in _keys_in(state)):
        return None
    return make, arguments, (state, dict(attributes)), items, pairs, _set_both


def _keys_in(state: object) -> list[Any]:
    return [
        each.keys() for each in (state if type(state) is tuple else [state]) if type(each) is dict
    ]


def _set_both(value: Any, both: tuple[object, dict[str, object]]) -> None:
    if both[0] is not None:
        value.__setstate__(both[0])
    vars(value).update(both[1])


def _reduce_container(value: Any, base: Any) -> Reduced:
    """Pickle would fill it through its own methods, before those have their attributes."""
    slots = [*vars(copyreg)["_slotnames"](type(value)), "default_factory"]
    slots = slots if base is collections.defaultdict else slots[:-1]
    state = (
        list(base.__iter__(value) if base is list else base.items(value)),
        vars(value) is value,
        dict(dict.items(vars(value))),  # An ordered dict does not list what is set as attributes.
        {name: getattr(value, name) for name in slots if hasattr(value, name)},
    )
    return _empty, (base, type(value)), state, None, None, _fill_container


def _empty(base: Any, kind: type) -> object:
    return base.__new__(kind)


def _fill_container(value: Any, state: tuple[Any, bool, Any, dict[str, object]]) -> None:
    items, is_own_dict, attributes, slots = state
    base: Any = next(each for each in type(value).__mro__ if each in _CONTAINERS)
    for key, each in [(slice(None), items)] if base is list else items:
        base.__setitem__(value, key, each)
    if is_own_dict:
        dict.update(value, attributes)
    for name, each in {"__dict__": value if is_own_dict else attributes, **slots}.items():
        object.__setattr__(value, name, each)


def _reduce_context_variable(variable: contextvars.ContextVar[object]) -> Reduced:
    default, value = {}, []
    with suppress(LookupError):
        value.append(variable.get())
        default["default"] = contextvars.Context().run(variable.get)
    return _context_variable, (variable.name, default, value)


def _context_variable(name: str, default: dict[str, Any], value: list[object]) -> object:
    variable: contextvars.ContextVar[object] = contextvars.ContextVar(name, **default)
    for each in value:
        variable.set(each)
    return variable


def library_name(value: Any) -> tuple[str, str] | None:
    """Return where a library keeps NaN, or a method of its generator such as `random.seed`."""
    if type(value) is float:
        places = [(module, repr(value)) for module in ("math", "numpy")]
        return next((each for each in places if any(e is value for e in _loaded(*each))), None)
    for module in "random", "numpy.random":
        name = getattr(value, "__name__", "")
        if type(name) is str and namespace_of(sys.modules.get(module)).get(name) is value:
            return module, name
    return None


def is_logged_to(value: object) -> bool:
    """Return whether value is a logger's handler, or the buffer of one."""
    logging = sys.modules.get("logging")
    if not logging or not issubclass(type(value), (io.StringIO, logging.Handler)):
        return False
    return any(
        value is handler or value is getattr(handler, "stream", None)
        for logger in (logging.root, *logging.root.manager.loggerDict.values())
        for handler in getattr(logger, "handlers", ())
    )


def weakly_held(value: Any) -> list[object]:
    """Return what a weak collection has, which perhaps nothing else keeps alive in a child."""
    if issubclass(type(value), weakref.WeakValueDictionary):
        return list(value.values())
    return list(value) if issubclass(type(value), (*_WEAK_MAPS, weakref.WeakSet)) else []


def state_of_generator(generator: Any) -> object:
    if isinstance(generator, random.Random):  # A subclass may keep its state in attributes.
        return generator.getstate(), repr(vars(generator))
    if hasattr(generator, "manual_seed"):  # A tensor's pickle has its address.
        return bytes(generator.get_state().tolist())
    return pickle.dumps(generator)


@contextmanager
def whole_molecules() -> Iterator[None]:
    """By default RDKit pickles no properties, and rounds coordinates."""
    if not (chem := if_imported("rdkit.Chem")):
        yield
        return
    with _molecules:
        before, options = chem.GetDefaultPickleProperties(), chem.PropertyPickleOptions
        chem.SetDefaultPickleProperties(options.AllProps | options.CoordsAsDouble)
        try:
            yield
        finally:
            chem.SetDefaultPickleProperties(before)


def between_pickles() -> Any:
    """Hold this to read RDKit's settings as the program has set them."""
    return _molecules


# Arrays that share their memory, with a file or with each other.


def root(array: Any) -> Any:
    while isinstance(array.base, sys.modules["numpy"].ndarray):
        array = array.base
    return array


def _layout(array: Any) -> dict[str, object]:
    return {"shape": array.shape, "dtype": array.dtype, "strides": array.strides}


def reduce_mapped(array: Any, *, is_stored: bool = False) -> Reduced | None:
    """Have a child map the same file. is_stored says that it may do so later, and elsewhere."""
    numpy, whole = sys.modules["numpy"], root(array)
    mode, path = getattr(whole, "mode", None), getattr(whole, "filename", None)
    is_mapped = type(whole) is numpy.memmap and type(array) in (numpy.ndarray, numpy.memmap)
    if not (is_mapped and mode != "c" and path and os.path.exists(path) and array.size):
        return None
    if is_stored and mode != "r":
        raise Unsendable(
            "holds a writable numpy.memmap, which a call can neither share nor see as it is now; "
            'open it with mode="r", copy it with numpy.array'
        )
    offset = whole.offset + array.ctypes.data - whole.ctypes.data
    version = _version_of(path) if is_stored else None
    return _mapped, (str(path), "r" if mode == "r" else "r+", version, offset, _layout(array))


def _version_of(path: str) -> tuple[int, int]:
    return (file := os.stat(path)).st_size, file.st_mtime_ns


def _mapped(path: str, mode: Any, version: object, offset: int, layout: dict[str, Any]) -> object:
    import numpy

    if version not in (None, _version_of(path)):
        raise OSError(
            f"{path} is not the file that the program had mapped when it submitted the call; "
            "leave it unchanged on a shared disk, or copy the array with numpy.array"
        )
    whole = numpy.memmap(path, mode=mode)
    view: Any = numpy.ndarray.__new__(numpy.memmap, buffer=whole, offset=offset, **layout)
    vars(view).update(vars(whole))
    return view


def reduce_view(array: Any) -> Reduced:
    whole = root(array)
    offset = array.ctypes.data - whole.ctypes.data
    return _view, (whole, offset, _layout(array), array.flags.writeable)


def _view(whole: Any, offset: int, layout: dict[str, Any], is_writable: bool) -> object:
    import numpy

    made: Any = numpy.ndarray(buffer=whole.ravel("K"), offset=offset, **layout)
    made.flags.writeable &= is_writable
    return made


def overlap(views: list[Any]) -> bool:
    def bounds(view: Any) -> tuple[int, int]:
        spans = [(length - 1) * step for length, step in zip(view.shape, view.strides, strict=True)]
        start = view.ctypes.data + sum(each for each in spans if each < 0)
        return start, start + sum(map(abs, spans)) + view.itemsize

    return len(views) > 1 and any(a[1] > b[0] for a, b in pairwise(sorted(map(bounds, views))))


# A copy must not run the program's finalizer, which may remove what the original still uses.

_copies: set[int] = set()


def unfinalized(make: Any, arguments: tuple[object, ...]) -> object:
    made = make(*arguments)
    owner: Any = next(each for each in type(made).__mro__ if "__del__" in vars(each))
    finalize = owner.__del__
    if not hasattr(finalize, "programs_own"):

        def unless_copy(self: object, copies: set[int] = _copies) -> None:
            if id(self) in copies:
                copies.remove(id(self))
            else:
                finalize(self)

        vars(unless_copy)["programs_own"] = finalize
        owner.__del__ = unless_copy
    _copies.add(id(made))
    return made


def is_python(kind: type, method: str) -> bool:
    found = getattr(kind, method, None)
    return type(getattr(found, "__func__", found)) is FunctionType
