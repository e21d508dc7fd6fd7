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


def load(file: Any) -> tuple[Any, Any]:
    """Read what `pickler.dump` has written, and return the function and its setup."""
    unpickler = pickle.Unpickler(file)
    for facts, names in unpickler.load():
        sys.modules[facts["__name__"]] = _empty_module(facts, names)
    function, setup, _ = unpickler.load()
    settings = unpickler.load()
    imports, sources, finalized = unpickler.load()
    unsent.must_be_replaced.update(unpickler.load())
    for name in imports:
        with suppress(ImportError):  # The function meets this itself, if it gets that far.
            import_module(name)
    for name, restore, value in settings:
        after_import(name, functools.partial(restore, value=value))
    linecache.cache.update(sources)
    if finalized:
        import ctypes

        # These copies are never freed, since a finalizer might delete what the program still uses.
        ctypes.pythonapi.Py_IncRef(ctypes.py_object(finalized))
    return function, setup


def _empty_module(facts: dict[str, Any], names: set[str]) -> ModuleType:
    """Return a module that refuses to lack one of the program's variables in silence."""

    class Module(ModuleType):
        def __getattr__(self, name: str) -> object:
            if name in names:
                unsent.refuse(
                    f"{self.__name__}.{name} was not sent to the children, because no code names "
                    "it; mention it in the function or in setup=, or have each child import the "
                    'function with work("module:function")'
                )
            raise AttributeError(f"module {self.__name__!r} has no attribute {name!r}")

    empty = Module(facts["__name__"])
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
    """Return a cached function. If it has no arguments, known may hold its one value."""
    if not known:
        return functools.lru_cache(**parameters)(wrapped)
    return functools.lru_cache(**parameters)(lambda: known.pop() if known else wrapped())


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
