"""Follows a function's code to the variables and the libraries that it may use.

Each global variable that the code loads is copied. The others are traps in a child, so a guess at
which of them the code might look up as it runs only decides between a copy and a refusal.
"""

from __future__ import annotations

import builtins
import copy
import io
import operator
import re
import sys
from collections.abc import Callable, Iterator, Mapping
from functools import lru_cache, partial
from itertools import compress
from types import CodeType, FunctionType, MethodType
from typing import Any, NamedTuple

from ...errors import Invalid
from . import changes, objects, sets
from .bytecode import uses_of, words_in
from .digests import MISSING, SCALARS, Digester, changeable_entries, contents, is_constant, value_at
from .program import (
    MAIN,
    Namespace,
    Place,
    Program,
    absolute,
    detached,
    is_module,
    name_of,
    namespace_of,
    with_packages,
)
from .text import compile_again
from .traps import Absence, Listing, Trap, absence_of

IN_SETUP = "in the function, or in setup="
# Code with one of these names may look up the words of a text, any variable of a module that it
# has, any of its own module, or the classes that a pickle names.
_READ_BY_DATACLASSES = {"ClassVar", "InitVar", "KW_ONLY"}
_READS_TEXT = {"eval", "exec", "execute", "from_formula", "get_type_hints", "query", "sql"}
_READS_MODULES = {"__dict__", "attrgetter", "dir", "getattr", "getmembers", "hasattr", "vars"}
_READS_GLOBALS = {"eval", "exec", "globals"}
_UNPICKLERS = {"cloudpickle", "dill", "joblib", "pickle", "torch"}
_OF_NOTEBOOK = re.compile(r"_i*\d*|_+|_[dio]h|In|Out|exit|get_ipython|open|quit")
_FLAGS = {type(None), bool}
_TABLES = dict, list, set, frozenset
_MOST_MEMBERS_OF_A_DEFAULT = 1000
# A child's modules have their own.
_OF_IMPORT = {"__builtins__", "__cached__", "__loader__", "__name__", "__path__", "__spec__"}
_OF_USE = {"__all__", "__getattr__", "__version__"}
# Nothing changes these once their class has been created.
_OF_CLASS = {"__annotations__", "__dataclass_params__", "__dict__", "__slotnames__", "__weakref__"}
_WRAPPERS = {staticmethod: "__func__", classmethod: "__func__", MethodType: "__func__"}
_WRAPPERS |= {partial: "func", property: "fget"}


class Expected(NamedTuple):
    """What a child must find in one of its variables."""

    digest: bytes
    calls: list[tuple[Any, Any]]
    """For a cached function, the arguments whose results the digest covers too."""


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
        self.packages: set[str] = set()
        # The code that is sent, each with the name that other code must use for it to run.
        self.codes: set[tuple[CodeType, str]] = set()
        # The own modules whose code is reached, and all modules that are reached as values.
        self._homes: set[str] = set()
        self._modules: set[str] = set()
        self._classes: set[type] = set()
        self._words: set[str] = set()
        self._globals: set[str] = set()
        self._attributes: set[tuple[str, str]] = set()
        # The names of the variables that hold modules, each with the ID of its module's namespace.
        self._aliases: set[tuple[str, int]] = set()
        self.listed: set[str] = set()
        self.names_of_setup: set[str] = set()
        # The variables that `setup` is likely to assign.
        self._for_setup: set[Place] = set()
        self.uses_libraries, self.is_setup, self.has_setup = True, False, False
        self._begin()

    def _begin(self) -> None:
        self.imports: dict[str, None] = {}
        self.unloaded: set[str] = set()
        self.constants: dict[Place, object] = {}
        self.expected: dict[Place, Expected] = {}
        self.copied: list[Place] = []
        self.left_out: dict[Place, Absence] = {}
        self.namespaces: dict[str, Listing] = {}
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
        later._for_setup |= self.left_out.keys() if self.is_setup else set()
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
        if not place[1:] and is_module(value) and (place[0] in sys.modules or place[0] in detached):
            self._modules.add(place[0])
            self._import(place[0])

    def meet_code(self, code: CodeType, namespace: Namespace, trigger: str = "") -> None:
        home = self.program.names.get(id(namespace))
        if home is None and namespace.get("__name__") in sys.modules:
            self.packages.add(changes.package_of(namespace["__name__"]))
            return
        self.codes.add((code, trigger))
        self._read_code(code, namespace.get("__package__"), home)

    def meet_namespace(self, module: str) -> None:
        self._homes.add(module)
        self._import(module)
        self._guess(module, self.program.own[module])

    def _read_code(self, code: CodeType, package: str | None, home: str | None) -> None:
        uses = uses_of(code)
        self.names |= uses.names
        self._words |= uses.words
        self._attributes |= uses.attributes
        self._globals.update(uses.variables)
        for module, taken in uses.imports:
            whole = absolute(module, package)
            self.reach_import(whole)
            for name in taken if whole.partition(".")[0] not in sys.stdlib_module_names else ():
                self.reach_import(f"{whole}.{name}")
            if "*" in taken and whole in self.program.own:
                self._guess(whole, self.program.own[whole])
            if (home == MAIN or home in detached) and module.startswith("."):
                self.variable((home, "__package__"))
        if home:
            self._homes.add(home)
            self._import(home)
            if self.is_setup:
                self._for_setup.update((home, name) for name in uses.assigned)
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
                code = compile_again(source.text)
            except SyntaxError:  # The function's own import will say so.
                return
            self.codes.add((code, ""))
            self._read_code(code, package, None)

    def _import(self, name: str) -> None:
        if name in detached:
            self._homes.add(name)
            self.variable((name, "__name__"))
        elif name != MAIN:
            self.imports[name] = None

    def meet_object(self, value: Any) -> None:
        kind = type(value)
        self.inside[id(value)] = value
        if kind is FunctionType:
            self.depend_on_function(value)
        elif isinstance(value, type) or kind is objects.CACHE:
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

    def note_annotations(self, annotations: dict[str, object]) -> None:
        self._words.update(*(words_in(e) for e in annotations.values() if type(e) is str))

    # Variables.

    def variable(self, place: Place, *, is_guess: bool = False) -> None:
        if not is_guess:
            self.guessed.discard(place)
        if place not in self.places:
            self.places.add(place)
            self._unread.append(place)
            if is_guess:
                self.guessed.add(place)

    def is_copied(self, place: Place) -> bool:
        if len(place) == 2 and (place[0] in self.program.own or place[0] == "builtins"):
            return not self._absence(place)
        # A library's function that the program has replaced. `setup` may be about to wrap it.
        return place not in self._uncopied and not self.is_setup and self._is_own(value_at(place))

    def _is_own(self, value: Any) -> bool:
        return type(value) is FunctionType and id(value.__globals__) in self.program.names

    def _absence(self, place: Place) -> Absence | None:
        """A model that `setup` loads anyway would be dear to copy, and a default is not."""
        value = self.program.own.get(place[0], {}).get(place[1])
        if place in self._uncopied or isinstance(value, Trap):
            return absence_of(value, self._uncopied.get(place, ""))
        if place in self._for_setup and not self.is_setup and not _is_small(value):
            refusal = f"{name_of(place)!r} has not been copied, and setup= has not assigned it"
            return absence_of(value, f"{refusal}; let setup= make it in every case")
        return None

    def follow(self) -> None:
        """Go on until nothing new is reached. The caller then pickles what is in `copied`."""
        while True:
            while self._unread:
                self._read(self._unread.pop())
            before = len(self._modules)
            self._look_up_names()
            self._list_namespaces()
            if not self._unread and len(self._modules) == before:
                return

    def _read(self, place: Place) -> None:
        own = self.program.own.get(place[0])
        read = partial(value_at, place) if own is None else partial(own.get, place[1], MISSING)
        if (value := self.depend_on(read)) is MISSING and own is not None:
            return
        if self.is_copied(place):
            self._import(place[0])
        if type(value) is str:
            self._words.update(words_in(value[:100_000]))
        if is_module(value):
            self._aliases.add((place[-1], id(namespace_of(value))))
        if own is not None and (absence := self._absence(place)):
            self.left_out[place] = absence
            self._import(place[0])
            if place in self._uncopied:
                self.facts = None
        elif self.is_copied(place) and value is not MISSING:
            self.copied.append(place)
            if type(value) in _TABLES and SCALARS.issuperset(map(type, _members(value))):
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
        return package in sys.stdlib_module_names or package in self.packages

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
        self._guess_variables()
        for module in self._modules - self.program.own.keys():
            self._look_in_library((module,), namespace_of(sys.modules.get(module)))
        for kind in list(self._classes):
            for base in kind.__mro__[:-1]:
                self._look_in_library((base.__module__, base.__qualname__), vars(base))
        if "argv" in self.names or "argparse" in self.packages:
            self.constants["sys", "argv"] = arguments = list(sys.argv)
            self.depend_on(lambda: sys.argv == arguments)
        found = changes.of(self.program)
        for change in found.stores if self.uses_libraries else ():
            if found.affects(change, self.packages):
                place = change.place
                while len(place) > 2 and value_at(place) is MISSING:
                    place = place[:-1]
                self.variable(place)

    def _guess_variables(self) -> None:
        own, names, words = self.program.own, self.names, self._words
        if "import_module" in names or ("sys", "modules") in self._attributes:
            self._modules.update(own)
        for module in sorted(self._modules & own.keys()):
            self._import(module)
            is_whole = names & _READS_MODULES or module == MAIN
            self._guess(module, own[module] if is_whole else {"__all__", "__getattr__", *names})
            # Native code would take a trap unseen, so what `module.name` names must be there.
            for owner, name in self._attributes:
                is_data = not isinstance(own[module].get(name, len), _DEFINITIONS)
                if is_data and name not in _OF_IMPORT and (owner, id(own[module])) in self._aliases:
                    self.variable((module, name))
        for module in [name for name in own if words.issuperset(name.split("."))]:
            self._guess(module, words)  # A text may name it, as "dock:Model" does.
        for home in list(self._homes):
            if self._globals & _READS_GLOBALS:
                self._guess(home, own[home])
            elif names & _READS_TEXT or words & _READ_BY_DATACLASSES:
                self._guess(home, words)
        may_unpickle = self.packages & _UNPICKLERS or "allow_pickle" in words
        if "read_pickle" in names or (may_unpickle and names & {"load", "loads"}):
            for module in self.program.imported_by({MAIN, *self._homes}):
                variables = own[module].copy()
                self._guess(module, [k for k, v in variables.items() if isinstance(v, type)])
            for module in self.imports.keys() & own.keys():
                self._guess(module, own[module])

    def _guess(self, module: str, names: Any) -> None:
        namespace = self.program.own[module]
        allowed = {*_users_names(tuple(namespace)), *_OF_USE, *self.names} - _OF_IMPORT
        for name in sorted(namespace.keys() & names & allowed):
            self.variable((module, name), is_guess=True)

    def _list_namespaces(self) -> None:
        modules = {each for name in self.imports for each in with_packages(name)} | self._homes
        modules |= {MAIN} if self.uses_libraries else set()
        for module in sorted((modules & self.program.own.keys()) - self.listed):
            self.listed.add(module)
            namespace = self.program.own[module]
            variables = namespace.copy()
            are_flags = map(_FLAGS.__contains__, map(type, variables.values()))
            flags = dict(compress(variables.items(), are_flags))
            self.namespaces[module] = _users_names(tuple(variables)), flags
            if self.uses_libraries and not self.is_setup:
                self.depend_on(partial(_is_as_listed, namespace, list(variables), flags))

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
        for place in () if self.has_setup else self.needed():
            raise Invalid(self.left_out[place].refusal)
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
            sent = {code.co_name for code, _ in self._running()}
            for _ in found.that_ran([e for e in touching if e.statement.function not in sent]):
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
        for change in found.that_ran(setters):
            raise Invalid(
                f"the program calls {'.'.join(change.statement.names)}(), whose effect does not "
                "reach a child; call it in setup= too"
            )
        if setters:  # One of them may yet run.
            self.facts = None

    def needed(self) -> list[Place]:
        """Return the variables that the code surely uses, and that only `setup` can give it."""
        return sorted(self.left_out.keys() - self.guessed)

    def _running(self) -> set[tuple[CodeType, str]]:
        """A function that is sent need not run, as the constructor of a copied object does not."""
        names, waiting = {""}, set(self.codes)
        while due := {each for each in waiting if each[1] in names}:
            names.update(*(uses_of(code).names for code, _ in due))
            waiting -= due
        return self.codes - waiting

    def _misses(self, setter: changes.Change) -> bool:
        """Return whether the sent code neither repeats a setter nor does without it."""
        name = setter.statement.names[-1]
        if setter.package != "duckdb":
            return all(name not in uses_of(code).names for code, _ in self._running())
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


def _is_as_listed(namespace: Namespace, names: list[str], flags: Namespace) -> bool:
    has_flags = all(map(operator.is_, map(namespace.get, flags), flags.values()))
    return has_flags and list(namespace) == names


def _members(table: Any) -> list[object]:
    if type(table) in sets.KINDS:
        return sets.members_of(table)
    return [*table, *table.values()] if type(table) is dict else list(table)


def _has_members(table: Any, members: list[object]) -> bool:
    now = _members(table)
    return len(now) == len(members) and all(map(operator.is_, now, members))


def cannot_change(value: Any) -> bool:
    """Functions, classes and modules are looked at by themselves."""
    return is_constant(value) or is_module(value) or isinstance(value, _DEFINITIONS)


_DEFINITIONS = type, FunctionType, type(len)


def _is_small(value: object) -> bool:
    found: list[Any] = [value]
    for each in found:
        if type(each) in (*_TABLES, tuple):
            if len(found) + len(each) > _MOST_MEMBERS_OF_A_DEFAULT:
                return False
            found += _members(each)
        elif not cannot_change(each):
            return False
    return True


@lru_cache(256)
def _users_names(names: tuple[str, ...]) -> list[str]:
    """Python keeps its own variables among the user's, and so does IPython."""
    plain = [each for each in names if type(each) is str and not each[:2] == "__" == each[-2:]]
    return [each for each in plain if not _OF_NOTEBOOK.fullmatch(each)] if "_ih" in names else plain
