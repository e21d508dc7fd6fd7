"""Puts the program's modules, functions and objects together again in a child."""

from __future__ import annotations

import builtins
import functools
import linecache
import pickle
import sys
from collections import OrderedDict
from collections.abc import Callable
from contextlib import suppress
from contextvars import ContextVar
from graphlib import TopologicalSorter
from importlib import import_module
from importlib.util import spec_from_file_location
from itertools import pairwise
from types import CellType, CodeType, FunctionType, ModuleType
from typing import TYPE_CHECKING, Any

from ..imports import after_import
from . import sets, unsent

if TYPE_CHECKING:
    from .settings import Setting

ANY_PACKAGE = "*"
"""Stands for the imports of a module that the program has not loaded."""

_modules_by_namespace: dict[int, ModuleType] = {}
# Only weak references lead to some copies, such as subclasses.
_kept: list[object] = []
has_kept_for_good = False
"""Whether this process has copies that it can never free."""


class Reader(pickle.Unpickler):
    """Reads what a `Pickler` has written."""

    def __init__(self, file: Any) -> None:
        super().__init__(file)
        self.settings: list[Setting] = []
        self.late: set[str] = set()

    def persistent_load(self, value: Any) -> object:
        """The pickler has put a recipe in the place of an ID."""
        return value

    def load(self) -> Any:
        try:
            return super().load()
        except BaseException:
            _keep([each for each in self.memo.copy().values() if hasattr(type(each), "__del__")])
            raise

    def finish(self) -> None:
        self.settings += self.load()
        while later := self.load():
            _kept.append(later)
        imports, sources, finalized, natives, late = self.load()
        self.late.update(late)
        unsent.natives.update(natives)
        complete(imports, {name: _cell(name, lines) for name, lines in sources.items()}, finalized)


def _cell(name: str, lines: dict[int, str]) -> object:
    """Return an entry for `linecache`."""
    return 0, None, [lines.get(n + 1, "\n") for n in range(max(lines, default=0))], name


def load(file: Any) -> tuple[Any, Any]:
    """Read what `pickler.dump` has written, and return the function and its setup."""
    reader = Reader(file)
    for facts, names in reader.load():
        sys.modules[facts["__name__"]] = module_with(first_variables(facts, names))
    setup, _ = reader.load()
    function = reader.load()
    reader.finish()
    for name, restore, value in reader.settings:
        after_import(name, functools.partial(restore, value=value))
    return function, setup


def forget() -> None:
    """Let go of the copies that have been read."""
    _kept.clear()
    _modules_by_namespace.clear()


def complete(imports: list[str], sources: dict[str, Any], finalized: list[object]) -> None:
    """Provide what the copies rely on."""
    _keep(finalized)
    for name in imports:
        with suppress(ImportError):  # The function meets this itself, if it gets that far.
            import_module(name)
    linecache.cache.update(sources)


def _keep(finalized: list[object]) -> None:
    """Never free these copies, since a finalizer might delete what the program still uses."""
    global has_kept_for_good
    if finalized:
        import ctypes

        ctypes.pythonapi.Py_IncRef(ctypes.py_object(finalized))
        has_kept_for_good = True


def first_variables(facts: dict[str, Any], names: list[str]) -> dict[str, Any]:
    """Return a placeholder for each variable of a module, so that none is missing in silence."""
    module = facts["__name__"]
    variables = facts | {
        name: unsent.placeholder(
            f"{module}.{name} was not sent to the children, because no code names "
            f"it; mention it in the function or in setup={unsent.OR_BY_NAME}"
        )
        for name in names
        if not name.startswith("__")  # Python itself looks at those.
    }
    if module != "__main__" and facts.get("__file__"):
        spec = spec_from_file_location(
            module, facts["__file__"], submodule_search_locations=facts.get("__path__")
        )
        variables |= {"__spec__": spec, "__loader__": spec and spec.loader}
    return variables


def module_with(variables: dict[str, Any]) -> ModuleType:
    made = ModuleType(variables["__name__"])
    vars(made).update(variables)
    if "__path__" in variables:
        made.__path__ = list(made.__path__)
    return made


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


def rehash(*tables: Any) -> None:
    """Fill dicts and sets again, since some keys were made before their class had its methods."""
    for table in tables:
        if issubclass(type(table), set):
            members = list(set.__iter__(table))
            set.clear(table)
            set.update(table, members)
            sets.rehash_order(table)
        elif issubclass(type(table), dict):
            base: Any = OrderedDict if issubclass(type(table), OrderedDict) else dict
            items = list(dict.items(table))  # An OrderedDict's own method would look keys up.
            if _are_distinct([key for key, _ in items]):
                base.clear(table)
                set_items(table, base, items)


def _are_distinct(keys: list[object]) -> bool:
    """Keys may have changed since they were added, or lack what `__setstate__` gives them."""
    try:
        return len(set(keys)) == len(keys)
    except Exception:
        return False


def order_subclasses(*siblings: list[type]) -> object:
    """A class whose bases are set again becomes the last subclass of each."""
    order: TopologicalSorter[type] = TopologicalSorter()
    for listed in siblings:
        for earlier, later in pairwise(each for each in listed if issubclass(type(each), type)):
            order.add(later, earlier)
    for kind in order.static_order():
        vars(type)["__bases__"].__set__(kind, kind.__bases__)
    return siblings  # The reader keeps them alive.


def set_items(target: object, base: Any, items: list[tuple[object, object]]) -> None:
    for key, value in items:
        base.__setitem__(target, key, value)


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
