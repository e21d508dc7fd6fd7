"""Follows a function's code to the variables and the libraries that it may use.

It errs towards too many. An attribute's name counts for every module that has been reached, and
code that looks names up as it runs reaches all the variables that it could find.
"""

from __future__ import annotations

import builtins
import copy
import io
import operator
import sys
from collections.abc import Callable, Iterator, Mapping
from functools import partial
from types import CodeType, FunctionType, MethodType
from typing import Any, NamedTuple

from ...errors import Invalid
from . import changes, objects
from .bytecode import uses_of, words_in
from .digests import (
    MISSING,
    SCALARS,
    Digester,
    Place,
    changeable_entries,
    contents,
    is_constant,
    is_programs,
    value_at,
)
from .program import MAIN, Namespace, Program, absolute, is_module, namespace_of, with_packages

IN_SETUP = "in the function, or in setup="
# Code with one of these names may look up the words of a text, any variable of a module that it
# has, any of its own module, or any module at all.
_READS_TEXT = {"eval", "exec", "execute", "from_formula", "get_type_hints", "query", "sql"}
_READS_MODULES = {"__dict__", "attrgetter", "dir", "getattr", "getmembers", "hasattr", "vars"}
_READS_GLOBALS = {"eval", "exec", "globals"}
# With one of these libraries, code with one of these names may load a pickle, which names classes.
_UNPICKLERS = {"cloudpickle", "dill", "joblib", "pickle", "torch"}
_UNPICKLES = {"load", "loads"}
_LISTS_MODULES = {"__dict__", "dir", "getmembers", "globals", "vars"}
_FINDS_MODULES = {"__import__", "import_module"}
# A child's modules have their own.
_OF_IMPORT = {"__builtins__", "__cached__", "__loader__", "__name__", "__path__", "__spec__"}
# Nothing changes these once their class has been created.
_OF_CLASS = {"__annotations__", "__dataclass_params__", "__dict__", "__slotnames__", "__weakref__"}
_WRAPPERS = {staticmethod: "__func__", classmethod: "__func__", MethodType: "__func__"}
_WRAPPERS |= {partial: "func", property: "fget"}


class Expected(NamedTuple):
    """What a child must find in one of its variables."""

    digest: bytes
    calls: list[tuple[Any, Any]]
    """For a cached function, the arguments whose results the digest covers too."""


def name_of(place: Place) -> str:
    return ".".join(place[place[0] == MAIN :])


def digest_of(digester: Digester, value: Any, place: Place, calls: list[Any]) -> bytes:
    return digester.of((value, *[value(*args, **keys) for args, keys in calls]), place)


class Reach(Digester):
    def __init__(self, program: Program, uncopied: dict[Place, str]) -> None:
        """uncopied has the refusal of each variable that an earlier try could not pickle."""
        super().__init__()
        self.program, self._uncopied = program, uncopied
        self.places: set[Place] = set()
        # The reached variables that only a guess connects to the code.
        self.guessed: set[Place] = set()
        self.names: set[str] = set()
        self.assigned: set[Place] = set()
        self.functions: set[str] = set()
        self.packages: set[str] = set()
        # The own modules whose code is reached, and all modules that are reached as values.
        self._homes: set[str] = set()
        self._modules: set[str] = set()
        self._classes: set[type] = set()
        self._words: set[str] = set()
        self._globals: set[str] = set()
        self._attributes: set[tuple[str, str]] = set()
        self._ordered: set[str] = set()
        self._unordered: set[str] = set()
        # What `setup` names, and what it assigns without reading it.
        self.names_of_setup: set[str] = set()
        self.made_by_setup: set[Place] = set()
        self.uses_libraries, self.is_setup = True, False
        self._begin()

    def _begin(self) -> None:
        self.imports: dict[str, None] = {}
        self.unloaded: set[str] = set()
        self.constants: dict[Place, object] = {}
        self.expected: dict[Place, Expected] = {}
        self.copied: list[Place] = []
        # The guessed variables that cannot be pickled, which a child refuses if they are used.
        self.left_out: dict[Place, str] = {}
        # The objects of the compared variables, and all that is inside those, by their IDs.
        self.compared: dict[int, Place] = {}
        self.inside: dict[int, object] = {}
        self.hashing: set[str] = set()
        # While each function returns that very value, nothing has changed. It is None if something
        # can change in place.
        self.facts: list[tuple[Callable[[], object], object]] | None = []
        self._unread: list[Place] = []
        self._unreadable: list[Place] = []

    def continued(self, uncopied: dict[Place, str]) -> Reach:
        """Return one that reports only what this has not reached."""
        later = copy.copy(self)
        vars(later).update({k: v.copy() for k, v in vars(self).items() if type(v) is set})
        later._begin()
        later.places -= self.left_out.keys()
        later._uncopied, later.compared, later.inside = uncopied, self.compared.copy(), {}
        return later

    def depend_on(self, read: Callable[[], object]) -> Any:
        value = read()
        if self.facts is not None:
            self.facts.append((read, value))
        return value

    # What the digests and the pickler meet.

    def meet_name(self, value: Any, place: Place) -> None:
        if place[0] not in self.program.own:
            self.packages.add(changes.package_of(place[0]))
            if isinstance(value, type):
                self._classes.add(value)
        elif place[1:]:
            self.variable(place)
        if not place[1:] and is_module(value) and place[0] in sys.modules:
            self._modules.add(place[0])
            self._import(place[0])

    def meet_code(self, code: CodeType, namespace: Namespace) -> None:
        home = self.program.names.get(id(namespace))
        if home is None and namespace.get("__name__") in sys.modules:
            self.packages.add(changes.package_of(namespace["__name__"]))
            return
        self._read_code(code, namespace.get("__package__"), home)

    def _read_code(self, code: CodeType, package: str | None, home: str | None) -> None:
        uses = uses_of(code)
        self.names |= uses.names
        self.functions |= uses.functions
        self._words |= uses.words
        self._ordered |= uses.ordered
        self._attributes |= uses.attributes
        self._globals.update(uses.variables)
        for module, taken in uses.imports:
            whole = absolute(module, package)
            self.reach_import(whole)
            for name in taken if whole.partition(".")[0] not in sys.stdlib_module_names else ():
                self.reach_import(f"{whole}.{name}")
            if "*" in taken and whole in self.program.own:
                self._guess(whole, self.program.own[whole])
            if home == MAIN and module.startswith("."):
                self.variable((MAIN, "__package__"))
        if home:
            self._homes.add(home)
            self._import(home)
            self.assigned.update((home, name) for name in uses.assigned)
            assigned: list[Place] = [(home, name) for name in sorted(uses.assigned)]
            for place in assigned if self.is_setup else ():
                if place[1] not in uses.variables:
                    self.made_by_setup.add(place)
                else:
                    self.variable(place)
            for owner, name in uses.stores if self.is_setup else ():
                module = self.program.aliases(home).get(owner, "")
                if module in self.program.own and (module, name) in self._uncopied:
                    self.made_by_setup.add((module, name))
            for place in self.variables_of(code, home):
                self.variable(place)
            if "hash" in uses.variables and "hash" not in self.program.own[home]:
                self.hashing.add(home)

    def variables_of(self, code: CodeType, home: str) -> Iterator[Place]:
        namespace = self.program.own[home]
        for name in uses_of(code).variables:
            if name in namespace and name not in _OF_IMPORT:
                yield home, name
            elif name == "display" and hasattr(builtins, name):  # IPython adds it.
                yield "builtins", name
            else:
                self.depend_on(partial(namespace.get, name))

    def reach_import(self, module: str) -> None:
        for name in with_packages(module):
            self._reach_module(name)

    def _reach_module(self, name: str) -> None:
        if name in sys.modules:
            self._modules.add(name)
            if name in self.program.own:
                self._import(name)
            else:
                self.packages.add(changes.package_of(name))
        elif name not in self.unloaded and name and (source := self.program.source_of(name)):
            self.unloaded.add(name)
            self.facts = None
            package = name if source.path.endswith("__init__.py") else name.rpartition(".")[0]
            try:
                code = compile(source.text, source.path, "exec", dont_inherit=True)
            except SyntaxError:  # The function's own import will say so.
                return
            self._read_code(code, package, None)

    def _import(self, name: str) -> None:
        if name != MAIN:
            self.imports[name] = None

    def meet_object(self, value: Any) -> None:
        kind = type(value)
        self.inside[id(value)] = value
        if kind is FunctionType:
            self.depend_on_function(value)
            return
        self.note_sets(value)
        if isinstance(value, type) or kind is objects.CACHE:
            self.facts = None
        elif kind not in (tuple, list, dict, set):
            self._kinds.check_memory(value)

    def depend_on_class(self, kind: type) -> None:
        attributes = vars(kind)
        self.depend_on(partial(_has_size, attributes, len(attributes)))
        for name in "__bases__", "__name__", "__qualname__":
            self.depend_on(partial(getattr, kind, name))
        for name in attributes:
            value = self.depend_on(partial(attributes.get, name))
            if name == "__dataclass_fields__":
                is_fixed = not any(each.metadata for each in value.values())
            elif type(value) in _WRAPPERS:
                is_fixed = type(value) in (staticmethod, classmethod, property)
                is_fixed &= type(getattr(value, _WRAPPERS[type(value)])) is FunctionType
            else:
                is_fixed = name in _OF_CLASS or cannot_change(value)
            if not is_fixed:
                self.facts = None

    def depend_on_function(self, function: Any) -> None:
        if function.__globals__.get("__name__") in ("dataclasses", "reprlib"):
            return  # This wrapper of `__repr__` has only a set of the calls that are running.
        for name in "__code__", "__defaults__", "__kwdefaults__", "__name__", "__doc__":
            self.depend_on(partial(getattr, function, name))
        cells = [self.depend_on(partial(contents, each)) for each in function.__closure__ or ()]
        held = *cells, *(function.__defaults__ or ())
        if self.depend_on(vars(function).__len__) or function.__kwdefaults__:
            self.facts = None
        if not all(map(cannot_change, held)):
            self.facts = None
        for name, value in zip(function.__code__.co_freevars, cells, strict=True):
            self.note_sets(value, name)

    def note_annotations(self, annotations: dict[str, object]) -> None:
        self._words.update(*(words_in(e) for e in annotations.values() if type(e) is str))

    def note_sets(self, value: Any, name: str = "") -> None:
        """Note the names under which sets are kept, as a variable, a key or an attribute."""
        members = value if type(value) is dict else namespace_of(value)
        if name and objects.has_own_order(value):
            self._unordered.add(name)
        elif not is_module(value) and not {set, frozenset}.isdisjoint(map(type, members.values())):
            self._unordered.update(str(k) for k, v in members.items() if objects.has_own_order(v))

    # Variables.

    def variable(self, place: Place, *, is_guess: bool = False) -> None:
        if place in self.made_by_setup and not self.is_setup:
            return
        if not is_guess:
            self.guessed.discard(place)
            if self.left_out.pop(place, None):
                self.places.remove(place)
        if place not in self.places:
            self.places.add(place)
            self._unread.append(place)
            if is_guess:
                self.guessed.add(place)

    def is_copied(self, place: Place) -> bool:
        if len(place) == 2 and (place[0] in self.program.own or place[0] == "builtins"):
            return not (place in self._uncopied and self.is_made_by_setup(place))
        # A library's function that the program has replaced. `setup` may be about to wrap it.
        return place not in self._uncopied and not self.is_setup and self._is_own(value_at(place))

    def _is_own(self, value: Any) -> bool:
        return type(value) is FunctionType and id(value.__globals__) in self.program.names

    def is_made_by_setup(self, place: Place) -> bool:
        return self.is_setup and place in self.assigned

    def follow(self) -> None:
        """Go on until nothing new is reached. The caller then pickles what is in `copied`."""
        while True:
            while self._unread:
                self._read(self._unread.pop())
            before = len(self._modules)
            self._look_up_names()
            if not self._unread and len(self._modules) == before:
                return

    def _read(self, place: Place) -> None:
        value = self.depend_on(reader_of(place))
        if self.is_copied(place):
            self._import(place[0])
        if type(value) is str:
            self._words.update(words_in(value[:100_000]))
        if not callable(value) or (isinstance(value, type) and is_programs(value.__module__)):
            self.note_sets(value, place[-1])
        if place in self._uncopied and place in self.guessed:
            self.left_out[place], self.facts = self._uncopied[place], None
        elif self.is_copied(place) and value is not MISSING:
            self.copied.append(place)
            if type(value) in (dict, list) and SCALARS.issuperset(map(type, _members(value))):
                self.depend_on(partial(_has_members, value, _members(value)))
            elif not cannot_change(value):
                self.facts = None
        elif is_constant(value) and (type(value) not in (str, bytes) or self._may_send_text(place)):
            self.constants[place] = value
        else:
            self._compare(place, value)

    def _may_send_text(self, place: Place) -> bool:
        """A library's text may be the key of a service that the function has nothing to do with."""
        package = changes.package_of(place[0])
        is_plain = place[0] in self.program.own or package in sys.stdlib_module_names
        return is_plain or package in self.packages

    def origin_of(self, place: Place) -> Place | None:
        """Return the library's variable that this one was imported from, if it still is that."""
        if place[0] not in self.program.own or len(place) != 2:
            return None
        module, _, name = self.program.aliases(place[0]).get(place[1], "").rpartition(".")
        value = value_at(place)
        if module in self.program.own or is_module(value) or value is MISSING:
            return None
        return (module, name) if value_at((module, name)) is value else None

    def _compare(self, place: Place, value: Any) -> None:
        calls = [e[:2] for e in changeable_entries(value)] if type(value) is objects.CACHE else []
        self.unreadable = []
        try:
            digest = digest_of(self, value, place, calls)
        except objects.Unsendable as trouble:
            raise Invalid(f"{name_of(place)!r} {trouble}; make it {IN_SETUP}") from None
        except RecursionError:
            raise Invalid(f"{name_of(place)!r} is nested too deeply; make it {IN_SETUP}") from None
        if not cannot_change(value):
            self.facts = None
        if not is_module(value) and not isinstance(value, (type, FunctionType)):
            self.compared[id(value)] = place
        is_native = any(not isinstance(each, io.IOBase) for each in self.unreadable)
        if is_native and not isinstance(value, (type, FunctionType, objects.CACHE)):
            self._unreadable.append(place)
        self.expected[place] = Expected(digest, calls)

    def _look_up_names(self) -> None:
        own, names = self.program.own, self.names
        if names & _FINDS_MODULES or ("sys", "modules") in self._attributes:
            self._modules.update(own)
        for module in list(self._modules):
            namespace = namespace_of(sys.modules.get(module))
            if module not in own:
                self._look_in_library((module,), namespace)
                continue
            self.depend_on(partial(_has_size, namespace, len(namespace)))
            self._import(module)
            for name in sorted({"__all__", "__getattr__", *names} & namespace.keys() - _OF_IMPORT):
                self.variable((module, name), is_guess=True)
            if names & _READS_MODULES or module == MAIN:
                self._guess(module, namespace)
        for module in [name for name in own if self._words.issuperset(name.split("."))]:
            self._import(module)  # A text may name it, as "dock:Model" does.
            self.depend_on(partial(_has_size, own[module], len(own[module])))
            for name in sorted(self._words & own[module].keys() - _OF_IMPORT):
                self.variable((module, name), is_guess=True)
        if self._may_unpickle():
            for module in self.program.imported_by({MAIN, *self._homes}):
                self._guess(
                    module, [k for k, v in own[module].copy().items() if isinstance(v, type)]
                )
            for module in self.imports.keys() & own.keys():
                self._guess(module, own[module])
        for kind in list(self._classes):
            for base in kind.__mro__[:-1]:
                self._look_in_library((base.__module__, base.__qualname__), vars(base))
        for home in list(self._homes):
            if self._globals & _READS_GLOBALS:
                self._guess(home, own[home].keys())
            elif names & _READS_TEXT:
                self._guess(home, self._words & own[home].keys())
        found = changes.of(self.program)
        for change in found.stores if self.uses_libraries else ():
            # A sent function that fills a library's cache does so in each process.
            is_repeated = change.statement.function in self.functions
            if not is_repeated and found.affects(change, self.packages):
                place = change.place
                while len(place) > 2 and value_at(place) is MISSING:  # It may be a property.
                    place = place[:-1]
                self.variable(place)

    def _may_unpickle(self) -> bool:
        if "read_pickle" in self.names:
            return True
        is_allowed = bool(self.packages & _UNPICKLERS) or "allow_pickle" in self._words
        return is_allowed and bool(self.names & _UNPICKLES)

    def listed_modules(self) -> list[str]:
        """Return the own modules whose variables the code may go through, in their order."""
        reached = self._modules | self._homes if self.names & _LISTS_MODULES else set()
        return sorted(reached & self.program.own.keys())

    def _guess(self, module: str, names: Any) -> None:
        self.facts = None
        for name in sorted(names):
            if name[:2] != "__" and not (module == MAIN and _is_of_notebook(name)):
                self.variable((module, name), is_guess=True)

    def _look_in_library(self, owner: Place, namespace: Mapping[str, Any]) -> None:
        """Reach the submodules that the code names, and what the program has put there."""
        for name in [name for name in self.names if name in namespace]:
            value = self.depend_on(partial(namespace.get, name))
            if is_module(value):
                self.meet_name(value, (namespace_of(value).get("__name__", ""),))
                continue
            while type(value) in _WRAPPERS:
                value = getattr(value, _WRAPPERS[type(value)])
            if self._is_own(value) or "_mock_children" in namespace_of(value):
                self.variable((*owner, name))
            elif isinstance(value, type) and value not in self._classes:
                self._classes.add(value)
                self._look_in_library((value.__module__, value.__qualname__), vars(value))

    # Refusals.

    def check(self) -> None:
        """Refuse what the comparison in a child would not find."""
        for name in sorted(self._unordered & self._ordered):
            raise Invalid(
                f"the set {name!r} has another order in each process, in setup= too; use "
                f"sorted({name}), or keep it as a list"
            )
        for place, refusal in self.left_out.items() if self.names & _LISTS_MODULES else ():
            if isinstance(value_at(place), type):  # A search for subclasses would pass over it.
                raise Invalid(refusal)
        if "__subclasses__" in self.names:
            raise Invalid(
                "__subclasses__() would miss the classes that a child has not made, in setup= too; "
                "keep them in a list"
            )
        found = changes.of(self.program)
        for place in self._unreadable:
            if self.is_setup or not (touching := found.touching(place)):
                continue
            self.facts = None
            for _ in found.only_in_program(touching, self.functions):
                raise Invalid(
                    f"the program may have changed {name_of(place)!r}, which a child can neither "
                    "copy nor compare; set it up in setup= too"
                )
        setters = [
            each
            for each in found.setters
            if self.uses_libraries and not self.is_setup
            if found.affects(each, self.packages) and self._misses(each)
        ]
        for change in found.only_in_program(setters, self.functions):
            raise Invalid(
                f"the program calls {'.'.join(change.statement.names)}(), whose effect does not "
                "reach a child; call it in setup= too"
            )
        if setters:  # One of them may yet run.
            self.facts = None

    def _misses(self, setter: changes.Change) -> bool:
        """Return whether the sent code neither repeats a setter nor does without it."""
        name = setter.statement.names[-1]
        if setter.package != "duckdb":
            return name not in self.names
        aliases = {"duckdb"} | {
            alias
            for home in self._homes
            for alias, whole in self.program.aliases(home).items()
            if whole.startswith("duckdb")
        }
        uses = {each for owner, each in self._attributes if owner in aliases}
        uses |= (aliases & self._globals) - {owner for owner, _ in self._attributes}
        return name not in self.names_of_setup and (uses != {"connect"} or "default" in self._words)


def _has_size(namespace: Mapping[str, Any], size: int) -> bool:
    return len(namespace) == size


def _members(table: Any) -> list[object]:
    return [*table, *table.values()] if type(table) is dict else list(table)


def _has_members(table: Any, members: list[object]) -> bool:
    now = _members(table)
    return len(now) == len(members) and all(map(operator.is_, now, members))


def reader_of(place: Place) -> Callable[[], object]:
    module = sys.modules.get(place[0])
    if len(place) == 2 and is_module(module):
        return partial(namespace_of(module).get, place[1], MISSING)
    return partial(value_at, place)


def cannot_change(value: Any) -> bool:
    """Functions, classes and modules are looked at by themselves."""
    return is_constant(value) or is_module(value) or isinstance(value, _DEFINITIONS)


_DEFINITIONS = type, FunctionType, type(len)


def _is_of_notebook(name: str) -> bool:
    """IPython keeps its history and its helpers among the user's variables."""
    is_hidden = name[:1] == "_" or name in ("In", "Out", "exit", "get_ipython", "open", "quit")
    return is_hidden and "_ih" in vars(sys.modules[MAIN])
