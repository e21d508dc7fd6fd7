"""Gives a child the settings of one call after another, and removes what each leaves behind.

Libraries stay loaded. So whatever a library's import has changed must stay, or come back for the
calls that import it, since that import will not run again.
"""

from __future__ import annotations

import os
import signal
import sys
import time
from collections.abc import Callable, Collection, Iterator, Mapping
from contextlib import contextmanager
from functools import partial
from importlib import import_module
from importlib.machinery import EXTENSION_SUFFIXES
from types import ModuleType
from typing import Any

from .._work import imports, randomness
from .._work.by_value import rebuild, settings
from .._work.by_value.modules import Modules, location_of
from . import lasting

Wanted = Mapping[str, Callable[[], object]]
"""Known settings. Each is unpickled only once its library is there."""

# Nearly every import adds to these, which must not displace the program's own.
_OF_MESSAGES = "warnings", "logging"


class Surroundings:
    def __init__(self) -> None:
        import_module("_locale")  # No hook sees the import of a built-in module.
        self._modules = Modules((), copies_only_main=False)
        self._loaded = set(sys.modules)
        self.at_start = frozenset(self._loaded)
        # What the present call's modules have displaced.
        self._displaced: dict[str, ModuleType | None] = {}
        self._folder, self._path, self._environment = os.getcwd(), list(sys.path), _environment()
        self._umask = os.umask(0o077)
        os.umask(self._umask)
        self._wanted: Wanted = {}
        self._defaults: dict[str, Callable[[], object]] = {}
        # For each setting, where it was last taken from, and what was read after that.
        self._written: dict[str, tuple[object, object]] = {}
        self._set_by_import: dict[str, Wanted] = {}
        self._importing: list[str] = []
        self._lasting = lasting.Lasting()
        self._set_by_call = lasting.watch_environment(self._modules)
        # The present call's reader, and the environment with which it began.
        self._call: tuple[rebuild.Reader, dict[bytes, bytes]] | None = None
        for name in {each.module for each in settings.KNOWN.values()}:
            imports.after_import(name, partial(self._apply_to, name))
        imports.observe(self._note_import)

    def was_loaded_before(self, name: str) -> bool:
        return name in self._loaded

    def add_modules(self, modules: list[dict[str, Any]]) -> None:
        for variables in modules:
            if (name := variables["__name__"]) not in self._displaced:
                self._displaced[name] = sys.modules.get(name)
                sys.modules[name] = rebuild.module_with(variables)

    def apply(self, wanted: Wanted, late: Collection[str]) -> None:
        """Set these, and all others to their defaults. The call may import the late packages."""
        for package, changed in self._set_by_import.items():
            if package in late or rebuild.ANY_PACKAGE in late:
                wanted = {**wanted, **changed}
        self._wanted = wanted
        self._write(settings.of_libraries())

    def begin(self, reader: rebuild.Reader) -> None:
        """Bring back what the call's installed packages have set during earlier calls."""
        if self._lasting:
            present = self._as_written(_environment())
            uses = lasting.uses_of(reader, self._modules)
            for key, value in self._lasting.changes_for(uses, present).items():
                if isinstance(key, bytes) and isinstance(value, bytes):
                    os.environb[key] = value
                else:
                    self._wanted = {**self._wanted, key: constant(value)}
            self._write(settings.of_libraries())
        self._set_by_call.clear()
        self._call = reader, _environment()

    def _as_written(self, environment: lasting.Values) -> lasting.Values:
        return {**environment, **{key: now for key, (_, now) in self._written.items()}}

    def _note_lasting(self) -> None:
        """Note what the call's installed packages have set, other than by their import."""
        if not self._call:
            return
        (reader, environment), self._call = self._call, None
        before = self._as_written(environment)
        imported = [(k, v()) for each in self._set_by_import.values() for k, v in each.items()]
        changed: dict[Any, object] = {
            key: now
            for key, now in self._settled().items()
            if not settings.are_equal(now, before[key])
            and not any(settings.are_equal((key, now), each) for each in imported)
        }
        if (after := _environment()) != environment:
            new = after.items() - environment.items() - self._environment.items()
            changed.update(each for each in new if not self._set_by_call.get(each))
        if changed:
            self._lasting.note(lasting.uses_of(reader, self._modules), before, changed)

    def _apply_to(self, name: str, _: ModuleType) -> None:
        found = settings.of_libraries().items()
        self._write({key: now for key, now in found if settings.KNOWN[key].module == name})

    def _write(self, present: dict[str, object]) -> None:
        for key, now in present.items():
            if key not in self._defaults:
                self._defaults[key] = constant(now)
                self._written[key] = self._defaults[key], now
            source = self._wanted.get(key) or self._defaults[key]
            if not settings.are_equal(self._written[key], (source, now)):
                name, read, write = settings.KNOWN[key]
                if key == "logging":
                    self._clear_loggers(sys.modules[name])
                write(sys.modules[name], source())
                self._written[key] = source, read(sys.modules[name])

    def _clear_loggers(self, logging: Any) -> None:
        """A library's own loggers keep the handlers that its import gave them."""
        libraries = sys.modules.keys() - self._displaced.keys()
        for name, logger in {"": logging.root, **logging.root.manager.loggerDict}.items():
            if isinstance(logger, logging.Logger) and name.partition(".")[0] not in libraries:
                logger.handlers, logger.propagate, logger.disabled = [], True, False
                logger.setLevel(logging.NOTSET)

    @contextmanager
    def _note_import(self, module: ModuleType) -> Iterator[None]:
        package = module.__name__.partition(".")[0]
        is_skipped = package in self._importing or package in sys.stdlib_module_names
        if is_skipped or self._modules.is_own(module.__name__, module):
            yield
            return
        self._importing.append(package)
        try:
            before, path, environment = self._settled(), list(sys.path), _environment()
            yield
            changed = {
                key: constant(now)
                for key, now in self._settled().items()
                if not settings.are_equal(now, before.get(key, self._written[key][1]))
            }
        finally:
            self._importing.remove(package)
        if changed:
            self._set_by_import[package] = {**self._set_by_import.get(package, {}), **changed}
        self._path += [each for each in sys.path if each not in path and each not in self._path]
        self._environment.update(_environment().items() - environment.items())

    def _settled(self) -> dict[str, object]:
        """Return the settings of the libraries whose imports have ended."""
        known = {key: settings.KNOWN[key] for key in list(self._written) if key not in _OF_MESSAGES}
        return {key: each.read(sys.modules[each.module]) for key, each in known.items()}

    def restore(self, undo: list[settings.Undo]) -> None:
        """Settings stay until the next call, which mostly wants the same."""
        signal.setitimer(signal.ITIMER_REAL, 0)
        self._note_lasting()
        while undo:
            undo.pop()()
        self._wanted = {}
        self._forget_modules()
        randomness.unseed()
        sys.path[:] = self._path
        if (environment := _environment()) != self._environment:
            for name in environment.keys() - self._environment.keys():
                del os.environb[name]
            os.environb.update(self._environment)
        if tempfile := sys.modules.get("tempfile"):
            vars(tempfile)["tempdir"] = None
        time.tzset()
        os.umask(self._umask)
        os.chdir(self._folder)

    def _forget_modules(self) -> None:
        rebuilt, self._displaced = self._displaced, {}
        for name, module in rebuilt.items():
            if module is None:
                sys.modules.pop(name, None)
            else:
                sys.modules[name] = module
        if len(sys.modules) == len(self._loaded):
            return
        new = {name: each for name, each in sys.modules.copy().items() if name not in self._loaded}
        native = {n for n in new if location_of(new[n]).endswith(tuple(EXTENSION_SUFFIXES))}
        # Native code cannot be loaded twice, so its package stays unless calls bring their own.
        staying = {name.partition(".")[0] for name in native} - rebuilt.keys()
        for name in new.keys() - native:
            package = name.partition(".")[0]
            is_own = package in rebuilt or self._modules.is_own(name, new[name])
            if is_own and package not in staying and package not in self._loaded:
                del sys.modules[name]
        self._loaded = set(sys.modules)


def constant(value: object) -> Callable[[], object]:
    return lambda: value


def _environment() -> dict[bytes, bytes]:
    """Reading `os.environ` item by item would take longer than a short call does."""
    return dict(vars(os.environb)["_data"])
