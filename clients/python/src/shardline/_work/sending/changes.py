"""Finds in the program's text what it changes in libraries, without a child doing the same.

Inside a library nothing tells a setting from a cache, but the program's own statements do. The
target of an assignment can be read, so a child compares it with its own. What a
setter has changed cannot be read, so `setup` or the function must repeat that call.
"""

from __future__ import annotations

import re
import sys
from collections.abc import Iterable, Iterator
from functools import cached_property
from types import FunctionType, MethodType
from typing import NamedTuple

from .bytecode import uses_of
from .digests import MISSING, place_of, value_at
from .program import MAIN, Place, Program, is_module, namespace_of, running_lines
from .settings import KNOWN_LIBRARIES
from .text import Statement

_SETTER = re.compile(r"(?i)(set|register|enable|disable|config|use_|add_|logto).*")
_OTHER_SETTERS = re.compile(
    r"copyreg\.pickle|duckdb\.(execute|executemany|sql|query|create_function|load_extension)"
)
# `settings` carries these, or they change only messages, where work runs, or the process itself.
_HARMLESS = re.compile(
    r"(IPython|_?asyncio|atexit|decimal|faulthandler|gc|linecache|locale|logging|matplotlib|mpmath"
    r"|multiprocessing|os(?!\.path)|pytest|random|resource|shardline|signal|threading|uvloop)\b.*"
    r"|sys\.(?!setswitchinterval).*|warnings\.(?!showwarning).*|socket\.setdefaulttimeout"
    r"|numpy\.(seterr\w*|set_printoptions|random\..*)|pandas\.(options\..*|set_option)"
    r"|sklearn\.(.*\.)?set_config|seaborn\..*|dask\.config\.set|joblib\.register_parallel_backend"
    r"|rdkit\.(.*\.)?(\w+ableLog|setLevel|Set(UseLegacy|AllowNon|DefaultPickle|PreferCoord)\w+)"
    r"|torch\.(set_(grad|num_|float32|default_dtype|rng)\w*|use_deterministic_algorithms)"
    r"|.*\.(set_verbosity\w*|set_log_?level|(en|dis)able_progress_bars?|disable_warnings)"
    r"|.*\.logging\.(en|dis)able_(default_handler|propagation)"
    r"|.*\.set_(num_threads|cpu_count|io_thread_count)"
)
# These are consulted by Python itself, or by the package that is named.
_EVERYWHERE = {"builtins", "codecs", "sys", "warnings"}
_USED_BY = {"copyreg": "copy"}


class Change(NamedTuple):
    module: str
    """The program's module that has the statement."""
    statement: Statement
    place: Place
    """The statement's target."""

    @property
    def package(self) -> str:
        package = package_of(self.place[0])
        return _USED_BY.get(package, package)

    @property
    def name(self) -> str:
        return ".".join(self.place)


def package_of(module: str) -> str:
    return module.partition(".")[0].lstrip("_")  # `_duckdb` is a part of `duckdb`.


def of(program: Program) -> Changes:
    if Changes not in program.cache:
        program.cache[Changes] = Changes(program)
    found: Changes = program.cache[Changes]
    return found


class Changes:
    def __init__(self, program: Program) -> None:
        self._program = program
        self._texts = {name: program.texts(name) for name in program.own}
        self._dependencies: dict[str, set[str]] = {}
        self._all = [
            Change(name, statement, place)
            for name, texts in self._texts.items()
            for each in texts
            for statement in each.statements
            if (place := self._resolve(name, statement.names))
        ]
        foreign = [each for each in self._all if each.place[0] not in program.own]
        self.seeds = [each for each in foreign if each.name == "random.seed"]
        changes = [each for each in foreign if not _HARMLESS.fullmatch(each.name)]
        self.stores = [each for each in changes if each.statement.action == "store"]
        self.setters = [e for e in changes if e.statement.action == "call" and _is_setter(e)]

    def _resolve(self, module: str, names: tuple[str, ...]) -> Place:
        """Return the target within its innermost module. A local counts as its global namesake."""
        first, *rest = names
        value = self._program.own[module].get(first, MISSING)
        if is_module(value):
            whole = [namespace_of(value).get("__name__", "")]
        elif first in (aliases := self._program.aliases(module)):
            whole = aliases[first].split(".")
        elif value is not MISSING:
            place = place_of(value) if isinstance(value, (type, FunctionType)) else None
            whole = list(place or (module, first))
        else:  # The target of a patch is a full name.
            whole = [first] * (first in sys.modules and len(rest) > 0)
        if not whole or whole[0] not in sys.modules:
            return ()
        home, path = whole[0], whole[1:] + rest
        while len(path) > 1 and is_module(inner := value_at((home, path[0]))):
            # `os.path` has another name of its own.
            joined = f"{home}.{path.pop(0)}"
            home = joined if joined in sys.modules else namespace_of(inner).get("__name__", "")
        return (home, *path) if path else ()

    def affects(self, change: Change, packages: Iterable[str]) -> bool:
        """Return whether code that uses these packages may meet a change."""
        wanted = change.package
        return wanted in _EVERYWHERE or any(wanted in self._needs(each) for each in packages)

    def _needs(self, package: str) -> set[str]:
        """Return a package and all that it has imported, directly or not."""
        if package not in self._dependencies:
            found = [package]
            for each in found:
                found += self._imported.get(each, set()).difference(found)
            self._dependencies[package] = set(found)
        return self._dependencies[package]

    @cached_property
    def _imported(self) -> dict[str, set[str]]:
        found: dict[str, set[str]] = {}
        for name, module in sys.modules.copy().items():
            package = package_of(name)
            if name in self._program.own or package in ("shardline", "builtins", "sys"):
                continue
            for value in list(namespace_of(module).values()):
                if is_module(value):
                    home = namespace_of(value).get("__name__")
                elif type(value) in (FunctionType, type):
                    home = value.__module__
                else:
                    continue
                found.setdefault(package, set()).add(package_of(str(home)))
        return found

    def touching(self, place: Place) -> list[Change]:
        """Return the statements that may change the object in a variable."""
        return [each for each in self._all if each.place[:2] == place]

    def that_ran(self, changes: list[Change]) -> Iterator[Change]:
        """Yield those that may have run here."""
        if not changes:
            return
        running = running_lines(self._program.names)
        called = self._called(running)
        for change in changes:
            where, line = (change.module, change.statement.function), change.statement.line
            may_have_run = where in called and line <= running.get(where, line)
            if may_have_run and not self._is_skipped(change.module, line):
                yield change

    def _is_skipped(self, module: str, line: int) -> bool:
        """An import skips what is under a module's `__main__` guard."""
        is_imported = self._program.own[module].get("__name__", MAIN) != MAIN
        return is_imported and line in self._texts[module][0].guarded

    def _called(self, running: dict[tuple[str, str], int]) -> set[tuple[str, str]]:
        """Return the functions that are running, and all that they or the top of a module name."""
        found = [(module, "") for module in self._texts]
        found += (each for each in running if each[0] in self._texts and each[1])
        for module, function in found:
            last = running.get((module, function))
            aliases = self._program.aliases(module)
            names = {
                aliases.get(name, name).rpartition(".")[2]
                for each in self._texts[module]
                for name, line in each.mentions.get(function, ())
                if line <= (last or line) and not self._is_skipped(module, line)
            }
            used = [f"{each}." for each in (module, *aliases.values())]
            if "*" in aliases:  # It may have brought in the names of any module.
                used = [f"{each}." for each in self._texts]
            for other, texts in self._texts.items():
                if any(each.startswith(f"{other}.") for each in used):
                    named = {(other, n) for each in texts for n in names & each.mentions.keys()}
                    found += named.difference(found)
        return set(found)

    def has_seeded_random(self) -> bool:
        """This finds a seed from before this package was imported."""
        if not (seeds := [each for each in self.seeds if not each.statement.function]):
            return False
        running = running_lines(self._program.names)
        return any(e.statement.line <= running.get((e.module, ""), e.statement.line) for e in seeds)


def _is_setter(change: Change) -> bool:
    """Go by its name, or by whether it assigns a variable of its module."""
    name = change.place[-1]
    if _OTHER_SETTERS.fullmatch(change.name) or name == "setattr":
        return True
    if _SETTER.fullmatch(name):
        # A call of what a module lacks is one of a local variable that has the module's name.
        if not hasattr(sys.modules.get(change.place[0]), change.place[1]):
            return False
        is_known = change.package in KNOWN_LIBRARIES - sys.stdlib_module_names
        # Their other functions with such names change their arguments.
        return not is_known or name.lower().startswith(("register", "logto"))
    called = value_at(change.place)
    called = called.__func__ if type(called) is MethodType else called
    return type(called) is FunctionType and bool(uses_of(called.__code__).assigned)
