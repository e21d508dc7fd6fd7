"""Tells the program's own modules, which are copied, from libraries, which a child imports."""

from __future__ import annotations

import json
import os
import sys
from collections.abc import Iterable
from functools import cache, cached_property
from importlib.machinery import EXTENSION_SUFFIXES
from importlib.util import find_spec
from pathlib import Path
from types import ModuleType
from typing import Any

from .settings import KNOWN_LIBRARIES

Namespace = dict[str, Any]

# A child has imported some of these before it reads its task.
_LIBRARIES = {"shardline", "msgpack", "cloudpickle", "sitecustomize", *KNOWN_LIBRARIES}
_STANDARD_FOLDER = os.path.dirname(os.__file__)


class Modules:
    """The namespaces of the modules that are loaded now, by name."""

    def __init__(self, own_packages: Iterable[str], copies_only_main: bool) -> None:
        """own_packages count as the program's although they may be installed."""
        self._own_packages = set(own_packages) - sys.stdlib_module_names
        self._installed_in = cache(_installed_in)
        self.own: dict[str, Namespace] = {}
        self.libraries: dict[str, Namespace] = {}
        for name, module in sys.modules.copy().items():
            if not issubclass(type(module), ModuleType):
                continue
            # Any other way to look would make a lazy module load itself.
            namespace = object.__getattribute__(module, "__dict__")
            if namespace.get("__name__") == name:
                is_own = not copies_only_main and self._is_own(name, _location(namespace))
                (self.own if is_own or name == "__main__" else self.libraries)[name] = namespace

    def would_be_own(self, name: str) -> bool:
        """Return whether a module that is not loaded yet is a part of the program."""
        package = name.partition(".")[0]
        if package in sys.modules:
            return package in self.own
        spec = find_spec(package)
        if spec is None:
            return False
        facts = {"__file__": spec.origin, "__path__": spec.submodule_search_locations}
        return self._is_own(package, _location(facts))

    def find_in_libraries(self, value: object) -> tuple[str, str] | None:
        """Return the module and the name of a library's variable that has this value."""
        home, name = getattr(value, "__module__", None), getattr(value, "__name__", None)
        is_named = isinstance(home, str) and isinstance(name, str)
        if is_named and self.libraries.get(str(home), {}).get(str(name)) is value:
            return str(home), str(name)
        return self.library_variables.get(id(value))

    def has_native_code(self, package: str) -> bool:
        files = (_location(self.libraries[name]) for name, _ in self.by_package.get(package, ()))
        return any(file.endswith(tuple(EXTENSION_SUFFIXES)) for file in files)

    def is_own(self, name: str, module: object) -> bool:
        """Return whether a module that has been loaded since is a part of the program."""
        return self._is_own(name, location_of(module))

    @cached_property
    def by_package(self) -> dict[str, list[tuple[str, list[str]]]]:
        """The name of each library's module, whole and in parts."""
        found: dict[str, list[tuple[str, list[str]]]] = {}
        for name in self.libraries:
            parts = name.split(".")
            found.setdefault(parts[0], []).append((name, parts))
        return found

    @cached_property
    def library_variables(self) -> dict[int, tuple[str, str]]:
        """Modules are listed as their imports end, so the one that made a value wins."""
        return {
            id(value): (module, name)
            for module, namespace in reversed(self.libraries.items())
            for name, value in namespace.copy().items()
            if name != "_"  # An interactive session keeps its last value there.
        }

    def _is_own(self, name: str, location: str) -> bool:
        package = name.partition(".")[0]
        if package in _LIBRARIES or not location.endswith((".py", ".pyc")):
            return False
        if package in self._own_packages:
            return True
        root = location.removesuffix("c").removesuffix("/__init__.py")
        for _ in name.split("."):
            root = os.path.dirname(root)
        is_standard = package in sys.stdlib_module_names and location.startswith(_STANDARD_FOLDER)
        if is_standard or root == _STANDARD_FOLDER:
            return False
        installed = self._installed_in(root)
        if package in installed:
            return installed[package]
        return not {"site-packages", "dist-packages"} & set(location.split(os.sep))


def location_of(module: object) -> str:
    is_module = issubclass(type(module), ModuleType)
    return _location(object.__getattribute__(module, "__dict__")) if is_module else ""


def _location(namespace: Namespace) -> str:
    """Return a module's file. A package without one is given the name that it would have."""
    if isinstance(file := namespace.get("__file__"), str):
        return file
    try:
        return os.path.join(next(iter(namespace["__path__"])), "__init__.py")
    except (KeyError, StopIteration, TypeError):
        return ""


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
