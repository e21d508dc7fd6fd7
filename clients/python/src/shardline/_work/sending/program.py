"""Tells the program's own modules from libraries, and has the texts that a child imports."""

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
from importlib.machinery import EXTENSION_SUFFIXES, PathFinder
from importlib.util import resolve_name
from pathlib import Path
from types import ModuleType
from typing import Any, NamedTuple

from . import text
from .settings import KNOWN_LIBRARIES

Namespace = dict[str, Any]
MAIN = "__main__"

# A child has imported some of these before it reads its task.
_LIBRARIES = {"shardline", "msgpack", "cloudpickle", "sitecustomize", *KNOWN_LIBRARIES}
_STANDARD_FOLDER = os.path.dirname(os.__file__)


class Source(NamedTuple):
    path: str
    text: str
    """For a script, this ends before the guard."""
    package: str | None = None
    """A script's package, if it was started with `-m`."""


identity = os.urandom(12)
"""Names this program. Its children take it over, so that their calls count as its own."""
received: dict[str, Source] = {}
"""In a child, the texts that it has been sent."""
# The text that each module was imported from, for as long as the module has that spec.
_first_texts: dict[str, tuple[object, str]] = {}
# The packages that count as the program's although they may be installed.
_adopted: set[str] = set()
_current: Program | None = None
# Whether the script sent its first function from under a guard. If not, no child runs it.
_is_guarded: bool | None = None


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


def adopt_caller() -> None:
    names = (
        frame.f_globals.get("__name__", "") for frame, _ in traceback.walk_stack(sys._getframe())
    )
    adopt(next((name for name in names if name.partition(".")[0] != "shardline"), None))


class Program:
    """It holds until a module is loaded or a cell is run."""

    def __init__(self) -> None:
        self._counts = _counts()
        self.own: dict[str, Namespace] = {}
        for name, module in sys.modules.copy().items():
            namespace = namespace_of(module)
            if name == MAIN or (namespace.get("__name__") == name and is_own(name, namespace)):
                self.own[name] = namespace
        self.names = {id(namespace): name for name, namespace in self.own.items()}
        self._specs = self._identify()
        self.script = self._guarded_script()
        # What other modules have worked out for this state of the program.
        self.cache: dict[object, Any] = {}
        self._sources: dict[frozenset[str], dict[str, Source]] = {}

    def _identify(self) -> list[object]:
        """A reload gives a module a new spec."""
        return [*map(sys.modules.get, self.own), *[e.get("__spec__") for e in self.own.values()]]

    def is_current(self) -> bool:
        return self._counts == _counts() and all(map(operator.is_, self._specs, self._identify()))

    def _guarded_script(self) -> text.Text | None:
        global _is_guarded
        main = self.own[MAIN]
        if MAIN in received:
            return text.read(received[MAIN].text + "if __name__ == '__main__': pass")
        if "_ih" in main or not is_own(MAIN, main) or not (script := self.texts(MAIN)[0]).guard:
            return None
        if _is_guarded is None:
            _is_guarded = running_lines().get((MAIN, ""), script.guard) in script.guarded
        return script if _is_guarded else None

    def texts(self, name: str) -> list[text.Text]:
        """Return a module's text, or the cells that a notebook has run."""
        namespace = self.own[name]
        if name in received:
            return [text.read(received[name].text)]
        if isinstance(cells := namespace.get("_ih"), list):
            return list(map(text.read, cells))
        if name == MAIN and sys.argv[:1] == ["-c"]:
            return list(map(text.read, sys.orig_argv[-len(sys.argv) :][:1]))
        # A file may be edited while a script runs. A notebook may then update the module in place.
        spec = namespace.get("__spec__") or namespace.get("__loader__")
        if _first_texts.get(name, [self])[0] is not spec or "_ih" in self.own[MAIN]:
            _first_texts[name] = spec, read_file(_location(namespace))
        return [text.read(_first_texts[name][1])]

    def source_of(self, name: str) -> Source | None:
        """Return None unless the module is the program's own. It need not have been imported."""
        if name in received:
            return received[name]
        if name == MAIN and self.script:
            above = self.script.source.split("\n")[: (self.script.guard or 0) - 1]
            main = self.own[MAIN]
            return Source(main["__file__"], "\n".join([*above, ""]), main.get("__package__"))
        if name in sys.modules:
            is_sent = name in self.own and name != MAIN
            return (
                Source(_location(self.own[name]), self.texts(name)[0].source) if is_sent else None
            )
        folders = None
        if package := name.rpartition(".")[0]:
            if not (parent := self.source_of(package)) or not parent.path.endswith("__init__.py"):
                return None
            folders = [os.path.dirname(parent.path)]
        spec = PathFinder.find_spec(name.rpartition(".")[2], folders)
        facts = (
            {"__file__": spec.origin, "__path__": spec.submodule_search_locations} if spec else {}
        )
        return (
            Source(_location(facts), read_file(_location(facts))) if is_own(name, facts) else None
        )

    def sources(self, modules: Iterable[str]) -> dict[str, Source]:
        """Return the texts of the script, of these modules, and of all that they import."""
        if (key := frozenset(modules)) in self._sources:
            return self._sources[key]
        found: dict[str, Source] = {}
        unread, seen = [MAIN, *sorted(key)], {""}
        for name in unread:
            if name not in seen:
                seen.add(name)
                unread.append(name.rpartition(".")[0])
                if source := self.source_of(name):
                    found[name] = source
                    package = package_of(name, source)
                    unread += sorted(absolute(e, package) for e in text.read(source.text).imports)
                    if "import_module" in source.text or "__import__" in source.text:
                        unread += self.own
        # The text of a module that is not loaded may change at any time.
        return self._sources.setdefault(key, found) if found.keys() <= self.own.keys() else found

    @cached_property
    def _rebound(self) -> set[str]:
        assert self.script
        return self.script.bound[1] | self.script.declared

    def imports_variable(self, module: str, name: str) -> bool:
        """Return whether a child's import gives a variable its value, as far as the text shows."""
        if module != MAIN:
            return module != "builtins" and name[:1] != "@"  # pytest adds such names.
        return self.binds(name) and name not in self._rebound

    def binds(self, name: str) -> bool:
        """Return whether the script assigns a variable above its guard."""
        return self.script is not None and name in self.script.bound[0]

    def assigned_by_text(self, module: str) -> set[str]:
        """Return the variables that a module's import may make, even if they have been deleted."""
        if (key := ("assigned", module)) not in self.cache:
            self.cache[key] = set().union(*self.texts(module)[0].bound if module != MAIN else ())
        found: set[str] = self.cache[key]
        return found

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


def package_of(name: str, source: Source) -> str:
    return source.package or (
        name if source.path.endswith("__init__.py") else name.rpartition(".")[0]
    )


def absolute(name: str, package: str | None) -> str:
    """Return "" for a relative name that leads nowhere."""
    with suppress(ImportError):
        return resolve_name(name, package)
    return ""


def namespace_of(value: object) -> Any:
    """Return the attributes that an object has itself. This makes no lazy module load."""
    with suppress(AttributeError, TypeError):
        base: Any = type if issubclass(type(value), type) else object
        return base.__getattribute__(value, "__dict__")
    return {}


def is_module(value: object) -> bool:
    return issubclass(type(value), ModuleType)


def running_lines() -> dict[tuple[str, str], int]:
    """Return the current line of each running function, by its module and its name."""
    return {
        (frame.f_globals.get("__name__", ""), frame.f_code.co_name.replace("<module>", "")): line
        for frame, line in _frames()
        if frame.f_code.co_filename == frame.f_globals.get("__file__")
    }


def _frames() -> Iterator[tuple[Any, int]]:
    yield from traceback.walk_stack(sys._current_frames().get(threading.main_thread().ident or 0))
    yield from traceback.walk_stack(sys._getframe())


def _counts() -> tuple[int, int]:
    cells = getattr(sys.modules.get(MAIN), "__dict__", {}).get("_ih")
    return len(sys.modules), len(cells) if type(cells) is list else 0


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
    root = location.removesuffix("/__init__.py")
    for _ in name.split("."):
        root = os.path.dirname(root)
    is_standard = package in (*sys.stdlib_module_names, MAIN)
    if root == _STANDARD_FOLDER or (is_standard and location.startswith(_STANDARD_FOLDER)):
        return False
    installed = _installed_in(root)
    if package in installed:
        return installed[package]
    return not {"site-packages", "dist-packages"} & set(location.split(os.sep))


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
    is_site = os.path.basename(folder) in ("site-packages", "dist-packages")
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
