"""Copies a function with the variables, classes and modules that it refers to.

cloudpickle alone would import the program's modules anew, and give each function its own copy of a
closure. Here each module and the globals of its functions stay one namespace.
"""

from __future__ import annotations

import abc
import builtins
import copyreg
import enum
import functools
import inspect
import io
import linecache
import marshal
import math
import operator
import os
import pickle
import sys
import threading
import traceback
import typing
from collections import OrderedDict
from collections.abc import Callable, Collection, Iterable, Iterator
from contextlib import contextmanager, suppress
from importlib import import_module
from importlib.util import resolve_name
from types import CellType, CodeType, FunctionType, ModuleType
from typing import IO, Any, NamedTuple

import cloudpickle

from ..._libraries import if_imported
from ...errors import Invalid
from . import classes, exceptions, rebuild, sets, settings, unsent
from .bytecode import uses_of, words_in
from .caches import entries_of
from .changes import Changes
from .modules import Modules, Namespace
from .objects import (
    Objects,
    Reduced,
    Unsendable,
    cannot_copy,
    is_buffer,
    weakly_held,
    whole_molecules,
)

_MODULE_FACTS = "__name__", "__package__", "__path__", "__file__"
_NOT_VARIABLES = {*_MODULE_FACTS, "__builtins__", "__loader__", "__spec__", "__warningregistry__"}
_FUNCTION_ATTRIBUTES = (
    *("__name__", "__qualname__", "__module__", "__doc__"),
    *("__defaults__", "__kwdefaults__", "__dict__"),
)
# Code that uses one of these may read any variable of its module.
_REFLECTION = {"globals", "eval", "exec"}
# Through these, pandas and DuckDB read the variables that a text names.
_QUERIES = {"query", "eval", "evaluate", "sql", "execute"}
_PICKLING = {"__reduce__", "__reduce_ex__", "__getstate__"}
_NO_OWN_HASH: tuple[object, ...] = None, object.__hash__
_CACHED = type(functools.cache(int))
# RDKit's options and cloudpickle's list of copied modules are global.
lock = threading.RLock()


def survey(function: object) -> Changes:
    """Find the program's modules, and what they change in their libraries."""
    return Changes(Modules(_packages_of(function), copies_only_main=not callable(function)))


def dump(function: object, setup: object, changes: Changes, file: IO[bytes]) -> None:
    """Write what `rebuild.load` reads. Either function may be a name, which a child imports."""
    modules, start = changes.modules, file.tell()
    pickler = Pickler(file, modules, {})
    _dump(pickler, function, setup, changes)
    # Only now is it known which views must bring their whole array along.
    if shared := pickler.objects.separated():
        file.truncate(file.seek(start))
        _dump(Pickler(file, modules, shared), function, setup, changes)


def _dump(pickler: Pickler, function: object, setup: object, changes: Changes) -> None:
    modules = pickler.modules
    carried = list(map(settings.carry, known_settings().items())) if callable(function) else []
    try:
        with copying():
            pickler.dump(outline(modules))
            is_named = isinstance(setup, str)
            by_name = pickler.imported(str(setup).partition(":")[0], ()) if is_named else []
            pickler.dump((setup, by_name))
            in_setup = {*pickler.names, getattr(_unwrapped(setup), "__name__", "")}
            pickler.dump(function)
            if callable(function):
                made = *changes.stored(), *changes.caused(pickler.functions, in_setup)
                carried += [each.setting for each in made]
                carried += settings.handlers_among(pickler.copied)
                carried += settings.variables(modules, pickler.names | _names_in_callers(modules))
                if not is_named:  # That setup's code may be unknown here.
                    carried += changes.lost(pickler.functions, in_setup, pickler.names)
            pickler.finish(carried)
    except (MemoryError, OSError):
        raise
    except Exception as error:
        subject = pickler.describe(None, f"cannot be copied ({type(error).__name__}: {error})")
        raise Invalid(f"{subject}; {unsent.REMEDY}") from error


def known_settings() -> dict[str, object]:
    """Return the calling thread's, undisturbed by another's `copying`."""
    with lock:
        return settings.of_libraries()


def outline(modules: Modules) -> list[tuple[Namespace, list[str]]]:
    """Return the facts and the variables' names of each of the program's modules."""
    return [(_facts(each), _names(each)) for each in modules.own.values()]


@contextmanager
def copying() -> Iterator[None]:
    """Surround every use of a Pickler."""
    with lock, whole_molecules():
        yield


def _unwrapped(function: object) -> object:
    return _unwrapped(function.func) if isinstance(function, functools.partial) else function


def _packages_of(function: object) -> list[str]:
    return [str(getattr(_unwrapped(function), "__module__", "")).partition(".")[0]]


def _names_in_callers(modules: Modules) -> set[str]:
    """Return the names in the program's code that has led to this call."""
    return {
        part
        for frame, _ in traceback.walk_stack(None)
        if frame.f_globals.get("__name__") in modules.own
        for name in frame.f_code.co_names
        for part in name.split(".")
    }


def _facts(namespace: Namespace) -> Namespace:
    facts = {name: namespace[name] for name in _MODULE_FACTS if name in namespace}
    return facts | ({"__path__": list(facts["__path__"])} if "__path__" in facts else {})


def _names(namespace: Namespace) -> list[str]:
    return [name for name in namespace.copy() if name not in _NOT_VARIABLES]


class _Call(NamedTuple):
    """Is unpickled as the result of this call."""

    function: Callable[..., object]
    arguments: tuple[object, ...]


class Recipe(NamedTuple):
    """Is pickled as an object whose `__reduce__` returns this."""

    reduced: Reduced


class Variable(NamedTuple):
    """Is unpickled by setting this variable in the child's copy of the namespace."""

    namespace: Namespace
    name: str
    value: object


class Enclosed(NamedTuple):
    """Is unpickled by filling the child's copy of a closure's cell."""

    cell: CellType
    name: str
    value: object


class _Filled(NamedTuple):
    """Marks the place in a pickle from which on a class has its methods."""

    kind: type


class _Native(NamedTuple):
    """An uncopied object that native code could turn down without touching it."""

    names: set[str]
    """The variables that hold it."""
    message: str
    is_named_in_errors: bool
    """The error of that code names its type, so a child can wait to see whether one is raised."""


class Pickler(cloudpickle.Pickler):  # type: ignore[misc]
    def __init__(self, file: IO[bytes], modules: Modules, shared: dict[int, object]) -> None:
        super().__init__(file)
        # A NaN equals nothing, so `in` and dicts find it by its identity alone.
        self._recipes: dict[int, tuple[object, Recipe]] = {
            id(module.nan): (module.nan, Recipe((getattr, (module, "nan"))))
            for module in (math, if_imported("numpy") or math)
        }
        # What is sent once the objects that it belongs to are whole.
        self._later: list[object] = []
        self._classes: list[type] = []
        # The subclasses of each of those, if the copied code may list them.
        self._siblings: list[list[type]] = []
        # The IDs of the classes that are being copied, and whether an instance lacked its hash.
        self._unfilled: set[int] = set()
        self._must_rehash = False
        self.library_classes: list[type] = []
        # The names of the copied functions, and the IDs of the copied objects of other kinds.
        self.functions: set[str] = set()
        self.copied: set[int] = set()
        # Every name in the copied code, and the packages of libraries that it has or imports.
        self.names: set[str] = set()
        self._packages: set[str] = set()
        # The packages that the copied code imports, and that the program has not.
        self.late: set[str] = set()
        # The copied functions' lines in a notebook's cells, for tracebacks.
        self._sources: dict[str, dict[int, str]] = {}
        self.finalized: list[object] = []
        self.modules, self.objects = modules, Objects(self.describe, shared)
        self._namespaces: dict[int, _Call] = {}
        self._sent: set[tuple[int, str]] = set()
        self._path: list[Variable] = []
        self._natives: list[_Native] = []
        self.is_finishing = False

    def follow(self, first: Pickler) -> None:
        """Write what is read after first's output, and refer to all that it has copied."""
        self.memo: Any = first.memo
        for name in "_recipes", "_classes", "_namespaces", "_sent", "_sources", "_natives":
            setattr(self, name, getattr(first, name).copy())
        for name in "functions", "copied", "names", "_packages", "library_classes", "_siblings":
            setattr(self, name, getattr(first, name).copy())
        self.objects.follow(first.objects)

    def describe(self, value: object, trouble: str) -> str:
        """Name a value by the variable that is being copied."""
        if not self._path:
            return f"the function holds something that {trouble}"
        namespace, name, held = self._path[-1]
        where = f"{namespace.get('__name__', '__main__')}.{name}".removeprefix("__main__.")
        return f"the variable {where!r} {'' if held is value else 'holds something that '}{trouble}"

    @property
    def is_in_variable(self) -> bool:
        """Whether the present object was reached through one."""
        return bool(self._path)

    def finish(self, carried: list[settings.Setting]) -> None:
        """Write what `rebuild.Reader.finish` reads."""
        count, self.is_finishing = len(self._natives), True
        self.dump(carried)
        # A library may hold a native object that no job needs, so only its use is refused.
        self._natives[count:] = [each for each in self._natives[count:] if each.names]
        while later := self._take_later():
            self.dump(later)
        self.dump(None)
        needs = self.libraries(), self._sources, list(self.finalized)
        self.dump((*needs, self.reachable_natives(), sorted(self.late)))

    def _take_later(self) -> list[object]:
        later, self._later = self._later, []
        while "__subclasses__" in self.names and self._classes:
            self._siblings.append(type.__subclasses__(self._classes.pop()))
            if not self._classes:
                later.append(_Call(rebuild.order_subclasses, tuple(self._siblings)))
        if self._must_rehash:
            later.insert(0, _Call(rebuild.rehash, self._keyed_by_objects()))
            self._must_rehash = False
        return later

    def _keyed_by_objects(self) -> tuple[object, ...]:
        """Return the copied dicts and sets whose keys may have hashes of the program's making."""
        in_order = sorted(self.memo.copy().values(), key=operator.itemgetter(0))
        copied = [each for _, each in in_order]
        copied += [each for each, _ in self._recipes.values()]
        return tuple(
            table
            for table in copied
            for base in (dict, set)
            if issubclass(type(table), base)
            if not all(map(settings.is_plain, base.__iter__(table)))
        )

    def persistent_id(self, value: Any) -> Recipe | None:
        """This is the only way to change how pickle treats its own types."""
        kind = type(value)
        if (kind is set or kind is frozenset) and len(value) > 1:
            if id(value) not in self._recipes:
                self._recipes[id(value)] = value, Recipe(sets.reduce(value))
        elif kind is not float or id(value) not in self._recipes:
            return None
        return self._recipes[id(value)][1]

    def reducer_override(self, value: Any) -> Any:
        """Pickle calls this for all but its own few types, such as int, str, list and dict."""
        kind = type(value)
        if kind is _Call:
            return tuple(value)
        if kind is Recipe:
            return value.reduced
        if kind is Variable:
            return self._reduce_variable(value)
        if kind is Enclosed:
            cell, name, held = value
            return self._within(Variable({}, name, held), setattr, cell, "cell_contents", held)
        if kind is _Filled:
            self._unfilled.discard(id(value.kind))
            return rebuild.nothing, ()
        if kind is FunctionType:
            return self._reduce_function(value)
        if kind is CodeType:
            return marshal.loads, (marshal.dumps(value),)
        if kind is CellType:
            return rebuild.cell, ()
        if issubclass(kind, type):
            return self._reduce_class(value)
        if issubclass(kind, ModuleType):
            return self._reduce_module(value)
        if self._unfilled and not self._unfilled.isdisjoint(map(id, kind.__mro__)):
            self._must_rehash |= kind.__hash__ not in _NO_OWN_HASH
        if held := weakly_held(value):
            self._later.append(held)
        try:
            return self.reduce_special(value) or self._reduce_object(value)
        except Unsendable as trouble:
            if trouble.is_native:
                self._note_native(value, str(trouble))
            return self.reduce_unsendable(value, str(trouble))

    def reduce_special(self, value: object) -> Reduced | None:
        return self.objects.reduce(value)

    def reduce_unsendable(self, value: object, trouble: str) -> Reduced:
        return unsent.placeholder, (self.describe(value, trouble),)

    # Namespaces.

    def _reduce_module(self, module: ModuleType) -> Any:
        namespace = vars(module)
        name = namespace.get("__name__", "")
        if self.modules.own.get(name) is namespace:
            made: Reduced = rebuild.module, (name,)
        elif name in sys.modules and (namespace.get("__spec__") or "." in name):
            self._note_library(name)
            return import_module, (name,)
        else:
            made = rebuild.module_around, (self._namespace(namespace),)
        return *made, self._variables(namespace, _names(namespace)), None, None, rebuild.nothing

    def _namespace(self, namespace: Namespace) -> _Call:
        if id(namespace) not in self._namespaces:
            name = namespace.get("__name__", "")
            if self._is_librarys(namespace) or self.modules.own.get(name) is namespace:
                self._namespaces[id(namespace)] = _Call(rebuild.namespace, (name,))
            else:
                self._namespaces[id(namespace)] = _Call(rebuild.new_namespace, (_facts(namespace),))
        return self._namespaces[id(namespace)]

    def _is_librarys(self, namespace: Namespace) -> bool:
        return self.modules.libraries.get(namespace.get("__name__", "")) is namespace

    def _variables(self, namespace: Namespace, names: Collection[str]) -> list[Variable]:
        return [Variable(namespace, name, namespace[name]) for name in names if name in namespace]

    def _reduce_variable(self, variable: Variable) -> Reduced:
        namespace, name, value = variable
        if (id(namespace), name) in self._sent or name in _NOT_VARIABLES:
            return rebuild.nothing, ()
        self._sent.add((id(namespace), name))
        return self._within(variable, operator.setitem, self._namespace(namespace), name, value)

    def _within(self, variable: Variable, function: object, *arguments: object) -> Reduced:
        """Pickle asks for an object's items after its arguments, which ends the variable's turn."""

        def leave() -> Iterator[object]:
            self._path.pop()
            yield from ()

        self._path.append(variable)
        return function, arguments, None, leave()

    def imported(self, name: str, attributes: Iterable[str]) -> list[ModuleType]:
        """Return the program's modules that an import statement gives access to."""
        own = self.modules.own
        if name in self.modules.libraries:
            self._note_library(name)
            return []
        self.names.update(name.split("."))
        if name in own and all(each in own[name] for each in attributes):
            return [sys.modules[each] for each in own if f"{name}.".startswith(f"{each}.")]
        if self.modules.would_be_own(name):  # It may import any of the others.
            self.late.add(rebuild.ANY_PACKAGE)
            return [sys.modules[each] for each in own if each != "__main__"]
        self.late.add(name.partition(".")[0])
        return []

    def _note_library(self, name: str) -> None:
        self._packages.add(name.partition(".")[0])
        self.names.update(name.split("."))

    def _note_use(self, librarys: Any) -> None:
        package = str(librarys.__module__).partition(".")[0]
        if package not in sys.stdlib_module_names:  # The copy itself uses some of those.
            self.names.add(package)

    def libraries(self) -> list[str]:
        """Return the modules that copied code may reach as attributes, such as `PIL.Image`."""
        return [
            name
            for package in sorted(self._packages)
            for name, parts in self.modules.by_package.get(package, ())
            if self.names.issuperset(parts)
        ]

    # Functions and classes.

    def _reduce_function(self, function: FunctionType) -> Any:
        if settings.is_autospec(function):
            return self.reduce_unsendable(function, str(cannot_copy(vars(function)["mock"])))
        namespace = function.__globals__
        is_own = (
            function.__module__ in self.modules.own or namespace.get("__name__") in self.modules.own
        )
        if not is_own and super().reducer_override(function) is NotImplemented:
            self._note_use(function)
            return NotImplemented  # A child finds it by name.
        return self.copy_function(function)

    def copy_function(self, function: FunctionType) -> Reduced:
        namespace, code = function.__globals__, function.__code__
        is_librarys = self._is_librarys(namespace)
        needed: list[object] = [] if is_librarys else self._needed_by(function)
        if not is_librarys and namespace.get(function.__qualname__) is function:
            needed += self._variables(namespace, [function.__qualname__])  # Pickle looks there.
        for name, cell in zip(code.co_freevars, function.__closure__ or (), strict=True):
            with suppress(ValueError):  # The cell is empty.
                needed.append(Enclosed(cell, name, cell.cell_contents))
        attributes = {name: getattr(function, name) for name in _FUNCTION_ATTRIBUTES}
        with suppress(NameError):  # From Python 3.14 on, they are evaluated only now.
            attributes["__annotations__"] = function.__annotations__
        arguments = code, self._namespace(namespace), function.__closure__
        return rebuild.function, arguments, (attributes, needed), None, None, rebuild.fill_function

    def _needed_by(self, function: FunctionType) -> list[object]:
        """Return the variables and the modules that a function may use."""
        namespace, code = function.__globals__, function.__code__
        uses = uses_of(code)
        self.functions |= uses.functions
        self.names |= uses.names
        if not os.path.exists(file := code.co_filename):
            self._sources[file] = self._sources.get(file, {}) | self.lines_of(code, uses.last_line)
        names = _names(namespace) if _REFLECTION & uses.variables.keys() else uses.variables
        needed: list[object] = [*self._variables(namespace, names)]
        if _QUERIES & uses.names:
            texts = *uses.constants, *map(namespace.get, uses.variables)
            needed += self._variables(namespace, words_in(texts))
        # A notebook adds functions such as `display` to the built-in ones.
        added = [name for name in uses.variables if type(vars(builtins).get(name)) is FunctionType]
        needed += self._variables(vars(builtins), added)
        if "hash" in uses.variables and "hash" not in namespace:
            chosen = _Call(unsent.choose_hash, (__name__, hash(__name__)))
            needed.append(Variable(namespace, "hash", chosen))
        for name, attributes in uses.imports:
            with suppress(ImportError):  # The function meets this itself, if it gets that far.
                needed += self.imported(
                    resolve_name(name, namespace.get("__package__")), attributes
                )
        return needed

    def lines_of(self, code: CodeType, last: int) -> dict[int, str]:
        """Return a function's text by line. The rest of its cell may hold secrets."""
        first = code.co_firstlineno
        return dict(enumerate(linecache.getlines(code.co_filename)[first - 1 : last], first))

    def _reduce_class(self, kind: type) -> Any:
        own = self.modules.own
        if kind.__module__ not in own:
            self._note_use(kind)
            self.library_classes.append(kind)
            return super().reducer_override(kind)
        if _has_hidden_values(kind):
            return self.reduce_unsendable(kind, f"is an enum with a __new__; {unsent.REMEDY}")
        self._classes.append(kind)
        with _copying(sys.modules[kind.__module__]):
            make, arguments, state, _, _, fill = super().reducer_override(kind)
        if issubclass(kind, enum.Enum):
            members = {
                alias: (member.name, dict(vars(member)))
                for alias, member in kind.__members__.items()
            }
            # cloudpickle takes a flag's empty and combined members for plain attributes.
            values = {each.name: each.value for each in kind.__members__.values()}
            arguments = *arguments[:3], values, *arguments[4:]
            state = {name: each for name, each in state[0].items() if name not in values}, state[1]
            state, fill = (fill, state, members), rebuild.fill_enum
        else:
            state = classes.in_order(kind, state[0]), state[1]
            self._unfilled.add(id(kind))
        hooks = [(base, "__init_subclass__") for base in kind.__mro__[1:]]
        hooks += [(meta, name) for meta in type(kind).__mro__ for name in ("__new__", "__init__")]
        hooks = [(owner, name) for owner, name in hooks if owner.__module__ in own]
        annotations = {}
        with suppress(NameError, ValueError):  # They may not be defined, or be a descriptor.
            annotations = inspect.get_annotations(kind)
        # Pickle finds a class through its module, as when a job passes an instance to a pool.
        names = kind.__qualname__, *words_in(annotations.values())
        variables = self._variables(own[kind.__module__], names)
        listed = [_Call(abc.ABCMeta.register, (base, kind)) for base in classes.registered_as(kind)]
        state = state, fill, annotations, (variables, listed, _Filled(kind))
        return rebuild.empty_class, (make, arguments, hooks), state, None, None, rebuild.fill_class

    # All other objects.

    def _reduce_object(self, value: Any) -> Any:
        kind = type(value)
        if kind in (_CACHED, typing.NewType, typing.TypeVar) and self._is_own(value):
            return self._reduce_named(value)
        try:
            reducer = self.dispatch_table.get(kind)
            reduced = reducer(value) if reducer else exceptions.reduce(value)
            reduced = reduced or value.__reduce_ex__(self.proto)
            if isinstance(reduced, str):
                pickle.dumps(value)  # This fails unless its module has it under that name.
        except (MemoryError, RecursionError):
            raise
        except Exception:
            if found := self._reduce_librarys(value):
                return found
            raise cannot_copy(value, is_native=True) from None
        if isinstance(reduced, str) and self._is_own(value):
            raise cannot_copy(value)
        self.copied.add(id(value))
        if left_out := self._left_out(value, reduced):
            self._later.append(_Call(rebuild.add_attributes, (value, left_out)))
        if hasattr(kind, "__del__"):
            self.finalized.append(value)
        if _is_marker(reduced):
            return self._reduce_librarys(value) or reduced
        if issubclass(kind, dict) and self._is_own(kind) and not reducer:
            return self._reduce_dict(value, *reduced) or reduced
        return reduced

    def _reduce_dict(
        self, value: Any, make: object, arguments: object, state: object = None, *_: object
    ) -> Reduced | None:
        """Pickle would put the items through the program's code again, and part with `__dict__`."""
        kind = type(value)
        base: Any = OrderedDict if issubclass(kind, OrderedDict) else dict
        added = {name for each in kind.__mro__ if each not in base.__mro__ for name in vars(each)}
        if added & {*_PICKLING, "__setstate__"}:
            return None
        if kind.__dictoffset__ and object.__getattribute__(value, "__dict__") is value:
            attributes = Recipe((object.__setattr__, (value, "__dict__", value)))
        elif "__setitem__" in added:
            attributes = Recipe((operator.getitem, ([value], 0), state))
        else:
            return None
        items = _Call(rebuild.set_items, (value, base, list(base.items(value))))
        return make, arguments, (items, attributes), None, None, rebuild.nothing

    def _note_native(self, value: object, trouble: str) -> None:
        namespace, _, held = self._path[-1] if self._path else Variable({}, "", None)
        names = {name for name, each in namespace.copy().items() if each is held}
        is_standard = str(type(value).__module__).partition(".")[0] in sys.stdlib_module_names
        is_named_in_errors = is_standard and not is_buffer(value)
        self._natives.append(_Native(names, self.describe(value, trouble), is_named_in_errors))

    def reachable_natives(self) -> dict[str, bool]:
        """Return `unsent.natives`, without the objects that no code names."""
        return {
            each.message: each.is_named_in_errors
            for each in self._natives
            if not each.names or each.names & self.names
        }

    def _left_out(self, value: object, reduced: Any) -> dict[str, object]:
        """Return the program's attributes that a library's way of pickling knows nothing of."""
        kind = type(value)
        if not self._is_own(kind) and str(kind.__module__).partition(".")[0] != "pandas":
            return {}
        picklers = [base for base in kind.__mro__[:-1] if not _PICKLING.isdisjoint(vars(base))]
        if not picklers or any(map(self._is_own, picklers)):
            return {}
        state = reduced[2] if len(reduced) > 2 and type(reduced[2]) is dict else {}
        # Private attributes may be the library's, unless its classes can have none.
        are_own = all(self._is_own(base) or not base.__dictoffset__ for base in kind.__mro__)
        return {
            name: each
            for name, each in getattr(value, "__dict__", {}).items()
            if name not in state
            if name[0] != "_" or (are_own and self._first_unsendable(each) is None)
        }

    def _is_own(self, value: object) -> bool:
        return getattr(value, "__module__", None) in self.modules.own

    def _reduce_librarys(self, value: object) -> Reduced | None:
        place = self.modules.find_in_libraries(value)
        message = self.describe(value, str(cannot_copy(value)))
        return place and (rebuild.library_variable, (*place, type(value).__name__, message))

    def _reduce_named(self, value: Any) -> Any:
        """Pickle would look these up in their module, which a child does not import."""
        if type(value) is typing.NewType:
            return typing.NewType, (value.__name__, value.__supertype__)
        if type(value) is typing.TypeVar:
            with _copying(sys.modules[value.__module__]):
                return self.dispatch_table[typing.TypeVar](value)
        # The program may have changed a cached value, or it may have been drawn at random.
        entries = entries_of(value)
        if self._first_unsendable(entries) is not None:
            entries = [each for each in entries if not self._is_made_again(*each)]
        known: list[object] = []
        self._later.append(_Call(rebuild.fill_cache, (value, known, entries)))
        return rebuild.cached, (value.__wrapped__, value.cache_parameters(), known), vars(value)

    def _is_made_again(self, args: object, keys: object, value: object) -> bool:
        """A child makes its own cached connection, but not a dict of settings that holds one."""
        if self._first_unsendable((args, keys)) is not None:
            return True
        part = self._first_unsendable(value)
        return part is not None and (part is value or type(value) is tuple)

    def _first_unsendable(self, value: object) -> object:
        try:
            _Trial(io.BytesIO(), self.modules, {}).dump(value)
        except Unsendable as trouble:
            return trouble.args[1]
        return None


class _Trial(Pickler):
    """Raises `Unsendable` if any part of a value is, and does not look into code."""

    def reducer_override(self, value: Any) -> Any:
        if value is not int and isinstance(value, (type, FunctionType, ModuleType, _CACHED)):
            return int, ()
        return super().reducer_override(value)

    def reduce_unsendable(self, value: object, trouble: str) -> Reduced:
        raise Unsendable(trouble, value)

    def _first_unsendable(self, value: object) -> object:
        """Start no trial within a trial, since an attribute may lead back to its owner."""
        return None


def _has_hidden_values(kind: Any) -> bool:
    """Return whether an enum's members are numbers or texts that differ from their `value`."""
    members = kind.__members__.values() if issubclass(kind, enum.Enum) else ()
    return any(issubclass(kind, (int, float, str)) and each != each.value for each in members)


def _is_marker(reduced: Any) -> bool:
    """Return whether an object has no state. Only its identity matters, which a copy would lose."""
    is_bare = reduced[0] is vars(copyreg)["__newobj__"] and len(reduced[1]) == 1
    return is_bare and all(each is None for each in reduced[2:])


@contextmanager
def _copying(module: ModuleType) -> Iterator[None]:
    """Have cloudpickle copy what it would otherwise expect a child to find in this module."""
    if module.__name__ in cloudpickle.list_registry_pickle_by_value():
        yield
        return
    cloudpickle.register_pickle_by_value(module)
    try:
        yield
    finally:
        cloudpickle.unregister_pickle_by_value(module)
