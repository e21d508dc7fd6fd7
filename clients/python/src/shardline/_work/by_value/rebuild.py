"""Puts the program's modules, functions and objects together again in a child."""

from __future__ import annotations

import builtins
import functools
import linecache
import pickle
import sys
from collections.abc import Callable
from contextlib import suppress
from contextvars import ContextVar
from importlib import import_module
from importlib.util import spec_from_file_location
from types import CellType, CodeType, FunctionType, ModuleType
from typing import Any

from ..imports import after_import
from . import unsent

_modules_by_namespace: dict[int, ModuleType] = {}
# Only weak references lead to some copies, such as subclasses.
_kept: list[object] = []


class _Unpickler(pickle.Unpickler):
    def persistent_load(self, value: object) -> object:
        """The pickler has put a recipe in the place of an ID."""
        return value


def load(file: Any) -> tuple[Any, Any]:
    """Read what `pickler.dump` has written, and return the function and its setup."""
    unpickler = _Unpickler(file)
    for facts, names in unpickler.load():
        sys.modules[facts["__name__"]] = empty_module(facts, names)
    setup, _ = unpickler.load()
    function = unpickler.load()
    settings = unpickler.load()
    while later := unpickler.load():
        _kept.append(later)
    imports, sources, finalized = unpickler.load()
    unsent.natives.update(unpickler.load())
    complete(imports, sources, finalized)
    for name, restore, value in settings:
        after_import(name, functools.partial(restore, value=value))
    return function, setup


def complete(imports: list[str], sources: dict[str, Any], finalized: list[object]) -> None:
    """Provide what the copies rely on."""
    for name in imports:
        with suppress(ImportError):  # The function meets this itself, if it gets that far.
            import_module(name)
    linecache.cache.update(sources)
    if finalized:
        import ctypes

        # These copies are never freed, since a finalizer might delete what the program still uses.
        ctypes.pythonapi.Py_IncRef(ctypes.py_object(finalized))


def empty_module(facts: dict[str, Any], names: list[str]) -> ModuleType:
    """Return a module with a placeholder for each variable, so that none is missing in silence."""
    empty = ModuleType(facts["__name__"])
    for name in names:
        if not name.startswith("__"):  # Python itself looks at those.
            vars(empty)[name] = unsent.placeholder(
                f"{empty.__name__}.{name} was not sent to the children, because no code names "
                "it; mention it in the function or in setup=, or have each child import the "
                'function with work("module:function")'
            )
    vars(empty).update(facts)
    if facts["__name__"] != "__main__" and facts.get("__file__"):
        empty.__spec__ = spec = spec_from_file_location(
            facts["__name__"], facts["__file__"], submodule_search_locations=facts.get("__path__")
        )
        vars(empty)["__loader__"] = spec and spec.loader
    return empty


def module(name: str) -> ModuleType:
    return sys.modules[name]


def namespace(name: str) -> dict[str, Any]:
    return vars(import_module(name))


def new_namespace(facts: dict[str, Any]) -> dict[str, Any]:
    """Return the namespace of a module that cannot be imported, or of code that `exec` has run."""
    around = ModuleType(facts.get("__name__", "__main__"))
    vars(around).update(facts)
    _modules_by_namespace[id(vars(around))] = around
    return vars(around)


def module_around(namespace: dict[str, Any]) -> ModuleType:
    return _modules_by_namespace[id(namespace)]


def nothing(*_: object) -> None:
    """Its arguments are unpickled for their effects."""


def library_variable(module: str, name: str, kind: str, message: str) -> object:
    """Return the child's own value of a library's variable, unless the program had replaced it."""
    value = getattr(import_module(module), name, None)
    return value if type(value).__name__ == kind else unsent.placeholder(message)


def function(code: CodeType, variables: dict[str, Any], cells: tuple[CellType, ...]) -> object:
    variables.setdefault("__builtins__", vars(builtins))
    return FunctionType(code, variables, closure=cells)


def cell() -> CellType:
    return CellType()


def set_attributes(target: object, attributes: dict[str, object]) -> None:
    for name, value in attributes.items():
        setattr(target, name, value)


def add_attributes(target: object, attributes: dict[str, object]) -> None:
    vars(target).update(attributes)


def fill_function(target: FunctionType, state: tuple[dict[str, object], object]) -> None:
    set_attributes(target, state[0])


def empty_class(
    make: Callable[..., type], arguments: tuple[object, ...], hooks: list[tuple[type, str]]
) -> type:
    """Make a class without the program's own hooks, whose effects have been copied already."""
    present = [(owner, name, vars(owner)[name]) for owner, name in hooks if name in vars(owner)]
    for owner, name, _ in present:
        delattr(owner, name)
    made = make(*arguments)
    for owner, name, hook in present:
        setattr(owner, name, hook)
    return made


def fill_class(target: type, state: tuple[Any, ...]) -> None:
    class_state, fill, annotations, _ = state
    fill(target, class_state)
    if annotations:  # From Python 3.14 on, cloudpickle leaves them out.
        type.__setattr__(target, "__annotations__", annotations)


def fill_enum(target: Any, state: tuple[Any, ...]) -> None:
    """Add what cloudpickle leaves out: aliases, and the attributes of members."""
    fill, class_state, members = state
    fill(target, class_state)
    for alias, (name, attributes) in members.items():
        member = target._member_map_.get(name)
        if member is not None:
            vars(target._member_map_.setdefault(alias, member)).update(attributes)


def cached(wrapped: Callable[..., object], parameters: dict[str, Any], known: list[object]) -> Any:
    """Return a cached function, which takes its next value from known while that has one."""
    return functools.lru_cache(**parameters)(
        lambda *args, **keys: known.pop() if known else wrapped(*args, **keys)
    )


def fill_cache(function: Any, known: list[object], entries: list[tuple[Any, Any, object]]) -> None:
    function.cache_clear()
    for args, keys, value in entries:
        known.append(value)
        function(*args, **keys)
    known.clear()


def view(kind: type, whole: Any, offset: int, layout: dict[str, Any], is_writable: bool) -> object:
    import numpy

    made: Any = numpy.ndarray.__new__(kind, buffer=whole.ravel("K"), offset=offset, **layout)
    made.flags.writeable &= is_writable
    return made


def context_variable(name: str, default: dict[str, Any], value: list[object]) -> object:
    variable: ContextVar[object] = ContextVar(name, **default)
    for each in value:
        variable.set(each)
    return variable


def mapped_array(path: str, mode: str, offset: int, layout: dict[str, Any]) -> object:
    import numpy

    whole = numpy.memmap(path, mode=mode)  # type: ignore[call-overload]
    view: Any = numpy.ndarray.__new__(numpy.memmap, buffer=whole, offset=offset, **layout)
    vars(view).update(vars(whole))
    return view


def seed_sequence(state: dict[str, Any], message: str) -> object:
    """Return a seed that can be used, but cannot spawn what other children would spawn too."""
    return _seed_sequence_class(message)(**state)


@functools.cache
def _seed_sequence_class(message: str) -> Any:
    from numpy.random import SeedSequence

    return type("SeedSequence", (SeedSequence,), {"spawn": lambda *_: unsent.refuse(message)})
