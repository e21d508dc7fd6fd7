"""Tells the program's own modules from libraries, and says how a child gets them."""

from __future__ import annotations

import json
import operator
import os
import sys
import threading
import tokenize
import traceback
from collections.abc import Iterable, Iterator
from contextlib import suppress
from functools import cache, cached_property, lru_cache
from importlib import import_module
from importlib.machinery import EXTENSION_SUFFIXES, PathFinder
from importlib.util import resolve_name
from pathlib import Path
from types import FunctionType, ModuleType
from typing import Any, NamedTuple

from . import text
from .settings import KNOWN_LIBRARIES

Namespace = dict[str, Any]
Place = tuple[str, ...]
"""The name of a namespace, and the attributes that lead from there to a value."""
MAIN = "__main__"

# A child has imported some of these before it reads its task.
_LIBRARIES = {"shardline", "msgpack", "cloudpickle", "sitecustomize", *KNOWN_LIBRARIES}
_STANDARD_FOLDER = os.path.dirname(os.__file__)
# conda puts the modules that a library contributes here, such as RDKit's SA scorer.
_SHARED_FOLDER = os.path.join(sys.prefix, "share", "")
_SITES = {"site-packages", "dist-packages"}


class Source(NamedTuple):
    path: str
    text: str
    """It is empty if the program has loaded the module, which then must not run again."""


identity = os.urandom(12)
"""Names this program. Its children take it over, so that their calls count as its own."""
received: dict[str, Source] = {}
"""In a child, the modules that it has been sent."""
loaded: set[str] = set()
"""In a child, the modules that the program has run, whether or not they have been sent."""
dependencies: set[str] = set()
"""In a child, those that the program has run and does not send, because a library imports them."""
detached: dict[str, Any] = {}
"""Holders of the program's namespaces that `sys.modules` lacks, as after `%run` or in cProfile."""
_detached_files: dict[str, str] = {}
# The text that each module was imported from, for as long as the module has that spec.
_first_texts: dict[str, tuple[object, str]] = {}
# The packages that count as the program's although they may be installed.
_adopted: set[str] = set()
# The packages that count as libraries because one imports them, and the modules that were searched.
_imported_packages: set[str] = set()
_searched: set[str] = set()
_current: Program | None = None


def current() -> Program:
    global _current
    if _current is None or not _current.is_current():
        _current = Program()
    return _current


def adopt(module: str | None) -> None:
    """Count a module's package as the program's, since a program may be installed as a whole."""
    global _current
    if module == MAIN:
        module = namespace_of(sys.modules[MAIN]).get("__package__")
    package = str(module or MAIN).partition(".")[0]
    if package not in (*_adopted, MAIN) and package not in sys.stdlib_module_names:
        _adopted.add(package)
        _is_own.cache_clear()
        _current = None
    for frame, _ in _frames():
        if frame.f_globals.get("__name__") == MAIN and frame.f_code.co_filename.endswith(".py"):
            detach(frame.f_globals, frame.f_code.co_filename)


def detach(namespace: Namespace, file: str) -> bool:
    """Count a namespace as the program's if no module has it. Return whether that is new."""
    name, claimed = f"<{id(namespace):x}>", str(namespace.get("__name__"))
    is_known = any(vars(each) is namespace for each in detached.copy().values())
    if is_known or namespace_of(sys.modules.get(claimed)) is namespace:
        return False
    (holder := _Plain()).__dict__ = namespace
    detached[name], _detached_files[name] = holder, file
    return True


def module_named(name: str) -> Any:
    """A child makes a detached namespace when it is first named."""
    if name[0] != "<":
        return import_module(name)
    return detached.get(name) or detached.setdefault(name, ModuleType(name))


def name_of(place: Place) -> str:
    return ".".join(place[place[0] in (MAIN, "") or place[0][0] == "<" :])


def adopt_caller() -> None:
    names = (
        frame.f_globals.get("__name__", "") for frame, _ in traceback.walk_stack(sys._getframe())
    )
    adopt(next((name for name in names if name.partition(".")[0] != "shardline"), None))


class Program:
    """It holds until a module is loaded or a cell is run."""

    def __init__(self, *, has_modules: bool = True) -> None:
        """Without has_modules, all but the script counts as a library."""
        self._counts, self._has_modules = _counts(), has_modules
        self.own = self._own_modules()
        while found := _imported_by_libraries(self.own):
            _imported_packages.update(found)
            _is_own.cache_clear()
            self.own = self._own_modules()
        self.names = {id(namespace): name for name, namespace in self.own.items()}
        self._specs = self._identify()
        # What other modules have worked out for this state of the program.
        self.cache: dict[object, Any] = {}

    def _own_modules(self) -> dict[str, Namespace]:
        return {
            name: namespace
            for name, module in sys.modules.copy().items()
            for namespace in [namespace_of(module)]
            if name == MAIN or (namespace.get("__name__") == name and self._owns(name, namespace))
        } | {name: vars(each) for name, each in detached.copy().items()}

    def _owns(self, name: str, namespace: Namespace) -> bool:
        return self._has_modules and is_own(name, namespace)

    def _identify(self) -> list[object]:
        """A reload gives a module a new spec."""
        return [*map(sys.modules.get, self.own), *[e.get("__spec__") for e in self.own.values()]]

    def is_current(self) -> bool:
        return self._counts == _counts() and all(map(operator.is_, self._specs, self._identify()))

    def texts(self, name: str) -> list[text.Text]:
        """Return a module's text, or the cells that a notebook has run."""
        namespace = self.own[name]
        if name in received:
            return [text.read(received[name].text)]
        if isinstance(cells := namespace.get("_ih"), list):
            return list(map(text.read, cells))
        if name == MAIN and sys.argv[:1] == ["-c"]:
            return list(map(text.read, sys.orig_argv[-len(sys.argv) :][:1]))
        return [text.read(self.file_text(name))]

    def file_text(self, name: str) -> str:
        """Return the text that a module was imported from, or "" if it has no file."""
        namespace = self.own[name]
        # A file may be edited while a script runs. A notebook may then update the module in place.
        spec = namespace.get("__spec__") or namespace.get("__loader__")
        if _first_texts.get(name, [self])[0] is not spec or "_ih" in self.own[MAIN]:
            _first_texts[name] = (
                spec,
                read_file(_detached_files.get(name) or _location(namespace)),
            )
        return _first_texts[name][1]

    def source_of(self, name: str) -> Source | None:
        """Return None unless the module is the program's own. It need not have been imported."""
        if name in received:
            return received[name]
        if name in sys.modules:
            is_sent = name in self.own and name != MAIN
            return Source(_location(self.own[name]), "") if is_sent else None
        folders = None
        if package := name.rpartition(".")[0]:
            if not (parent := self.source_of(package)) or not parent.path.endswith("__init__.py"):
                return None
            folders = [os.path.dirname(parent.path)]
        spec = PathFinder.find_spec(name.rpartition(".")[2], folders)
        facts = (
            {"__file__": spec.origin, "__path__": spec.submodule_search_locations} if spec else {}
        )
        path = _location(facts)
        return Source(path, read_file(path)) if self._owns(name, facts) else None

    def sources(self, modules: Iterable[str]) -> dict[str, Source]:
        """Return those of these modules, and of their packages, that are the program's own."""
        names = sorted({each for name in modules for each in with_packages(name)})
        return {name: source for name in names if (source := self.source_of(name))}

    def imported_by(self, modules: Iterable[str]) -> list[str]:
        """Return these own modules and all that they import, with the modules of each package."""
        found = list(modules)
        for module in found:
            wholes = self.aliases(module).values()
            packages = {each for whole in wholes for each in with_packages(whole)}
            inside = tuple(f"{whole}." for whole in wholes)
            found += [e for e in self.own.keys() - found if e in packages or e.startswith(inside)]
        return found

    @cached_property
    def markers(self) -> dict[int, tuple[str, str]]:
        """The libraries' variables that hold a marker, such as `dataclasses.MISSING`, by its ID."""
        return {
            id(value): (module, name)
            for module, each in reversed(sys.modules.copy().items())  # The one that made it wins.
            if id(namespace_of(each)) not in self.names and module != "builtins"
            for name, value in namespace_of(each).copy().items()
            if is_marker(value)
        }

    @cached_property
    def dependencies(self) -> list[str]:
        """The loaded modules that would be its own if no library imported them."""
        names = sys.modules.copy().keys() - self.own.keys()
        return sorted(name for name in names if name.partition(".")[0] in _imported_packages)

    @cached_property
    def folders(self) -> list[str]:
        """The folders inside libraries that are on the import path, relative to `sys.prefix`."""
        return [
            os.path.relpath(each, sys.prefix)
            for each in map(str, sys.path)
            if each.startswith(_SHARED_FOLDER) or _SITES & set(each.split(os.sep)[:-1])
        ]

    @cached_property
    def plugins(self) -> list[str]:
        """The libraries that the program imports and never names, and so wants for their effect."""
        found = set()
        for module in self.own:
            texts = self.texts(module)
            named = {name for e in texts for names in e.mentions.values() for name, _ in names}
            found |= {whole for name, whole in self.aliases(module).items() if name not in named}
        return [name for name in sys.modules.copy() if name in found and name not in self.own]

    def aliases(self, module: str) -> dict[str, str]:
        """Return the full name that each of a module's imported names stands for."""
        if (key := ("aliases", module)) not in self.cache:
            package = self.own[module].get("__package__")
            self.cache[key] = {
                name: absolute(whole, package)
                for each in self.texts(module)
                for name, whole in each.aliases.items()
            }
        found: dict[str, str] = self.cache[key]
        return found


def _imported_by_libraries(own: dict[str, Namespace]) -> set[str]:
    """Return the own packages that a library imports, which needs them before a copy is filled."""
    packages = {name.partition(".")[0] for name in own} - {MAIN, *_adopted, *received}
    found = set()
    for name in sys.modules.copy().keys() - own.keys() - _searched if packages else ():
        _searched.add(name)
        package, namespace = name.partition(".")[0], namespace_of(sys.modules.get(name))
        is_script = id(namespace) in map(id, own.values())  # It may have a second name.
        if is_script or package in _LIBRARIES or package in sys.stdlib_module_names:
            continue
        # The program may have put these there, so the library's text must import them too.
        if held := packages.intersection(map(_package_of, list(namespace.values()))):
            path = _location(namespace)
            imported = text.read(read_file(path) if path.endswith(".py") else "").aliases.values()
            found |= held.intersection(each.partition(".")[0] for each in imported)
    return found


def _package_of(value: object) -> str:
    if is_module(value):
        return str(namespace_of(value).get("__name__")).partition(".")[0]
    is_definition = type(value) is FunctionType or issubclass(type(value), type)
    return str(getattr(value, "__module__", "")).partition(".")[0] if is_definition else ""


def with_packages(name: str) -> list[str]:
    """Return `a` and `a.b` for `a.b`."""
    parts = name.split(".")
    return [".".join(parts[: n + 1]) for n in range(len(parts))]


def absolute(name: str, package: str | None) -> str:
    """Return "" for a relative name that leads nowhere."""
    with suppress(ImportError):
        return resolve_name(name, package)
    return ""


def namespace_of(value: object) -> Any:
    """Return the attributes that an object has itself. This makes no lazy module load."""
    base: Any = type if issubclass(type(value), type) else object
    try:
        return base.__getattribute__(value, "__dict__")
    except (AttributeError, TypeError):
        return {}


def is_module(value: object) -> bool:
    return issubclass(type(value), ModuleType)


def is_marker(value: object) -> bool:
    """Return whether an object has nothing but its identity."""
    kind = type(value)
    is_plain = kind.__basicsize__ == _Plain.__basicsize__ and kind.__dictoffset__ != 0
    return kind is object or (is_plain and kind.__base__ is object and not namespace_of(value))


class _Plain:
    pass


def running_lines(names: dict[int, str]) -> dict[tuple[str, str], int]:
    """Return the current line of each running function, by its module and its name."""
    return {
        (names.get(id(frame.f_globals), ""), frame.f_code.co_name.replace("<module>", "")): line
        for frame, line in _frames()
        if frame.f_code.co_filename == frame.f_globals.get("__file__")
    }


def _frames() -> Iterator[tuple[Any, int]]:
    yield from traceback.walk_stack(sys._current_frames().get(threading.main_thread().ident or 0))
    yield from traceback.walk_stack(sys._getframe())


def _counts() -> tuple[int, ...]:
    cells = getattr(sys.modules.get(MAIN), "__dict__", {}).get("_ih")
    return len(sys.modules), len(detached), len(cells) if type(cells) is list else 0


def read_file(path: str) -> str:
    """A package need not have a file."""
    with suppress(OSError), tokenize.open(path) as file:
        return file.read()
    return ""


def is_own(name: str, namespace: Namespace) -> bool:
    return name in received or _is_own(name, _location(namespace))


@lru_cache(1 << 15)
def _is_own(name: str, location: str) -> bool:
    package = name.partition(".")[0]
    if package in _LIBRARIES or not location.endswith(".py"):
        return False
    home = namespace_of(sys.modules[MAIN]).get("__package__") if name == MAIN else name
    if str(home).partition(".")[0] in _adopted:
        return True
    if package in _imported_packages or location.startswith(_SHARED_FOLDER):
        return False
    root = location.removesuffix("/__init__.py")
    for _ in name.split("."):
        root = os.path.dirname(root)
    is_standard = package in (*sys.stdlib_module_names, MAIN)
    if root == _STANDARD_FOLDER or (is_standard and location.startswith(_STANDARD_FOLDER)):
        return False
    installed = _installed_in(root)
    if package in installed:
        return installed[package]
    return not _SITES & set(location.split(os.sep))


def _location(namespace: Namespace) -> str:
    """Return a module's file. A package without one is given the name that it would have."""
    if isinstance(file := namespace.get("__file__"), str):
        return file
    try:
        return os.path.join(next(iter(namespace["__path__"])), "__init__.py")
    except (KeyError, StopIteration, TypeError):
        return ""


@cache
def _installed_in(folder: str) -> dict[str, bool]:
    """Return packages that pip has put in a folder, and whether each is the user's own.

    It is if it is pure Python and came from a source folder or a repository. In site-packages only
    those are looked for, since all the others there are libraries.
    """
    is_site = os.path.basename(folder) in _SITES
    found: dict[str, bool] = {}
    for mark in Path(folder).glob(f"*.dist-info/{'direct_url.json' if is_site else 'RECORD'}"):
        record, origin, installer = (
            _read(mark.with_name(name)) for name in ("RECORD", "direct_url.json", "INSTALLER")
        )
        files = [line.partition(",")[0] for line in record.splitlines()]
        is_own = (
            bool({"dir_info", "vcs_info"} & json.loads(origin or "{}").keys())
            and installer.strip() != "conda"  # Its packages name the folder where they were built.
            and not any(file.endswith(tuple(EXTENSION_SUFFIXES)) for file in files)
        )
        found |= {file.partition("/")[0].removesuffix(".py"): is_own for file in files}
    return found


def _read(path: Path) -> str:
    return path.read_text(encoding="utf-8") if path.exists() else ""
