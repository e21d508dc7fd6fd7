"""Keeps the settings that installed code has made during a call.

Its caches outlast the call, so a cached loader will not make them again. They come back for the
calls that use the same packages. What a call's own code has set does not, since that runs anew.
"""

from __future__ import annotations

import linecache
import os
import sys
import traceback
from collections.abc import Iterable, Mapping
from types import CodeType, FunctionType, ModuleType
from typing import Any, NamedTuple

from .._work.by_value import rebuild, settings
from .._work.by_value.bytecode import words_in
from .._work.by_value.modules import Modules
from .._work.job import NeedsNewChild

Values = Mapping[Any, object]
"""Known settings by their keys, and environment variables by their names, which are bytes."""

_CARRIERS = {"shardline", "cloudpickle", rebuild.ANY_PACKAGE}


class Uses(NamedTuple):
    """What a call's own code and data refer to."""

    names: set[str]
    packages: frozenset[str]
    """The installed ones, apart from the standard library and the libraries with known settings."""


def uses_of(reader: rebuild.Reader, modules: Modules) -> Uses:
    names: set[str] = set()
    found = set(reader.late)
    unread: list[Any] = list(reader.memo.copy().values())
    for each in unread:
        if (kind := type(each)) is CodeType:
            names.update(each.co_names)
            unread += [inner for inner in each.co_consts if type(inner) is CodeType]
        elif issubclass(kind, ModuleType):
            found.add(each.__name__)
        elif issubclass(kind, (FunctionType, type(len), type)):
            names.add(each.__name__)
            found.add(str(each.__module__))
        elif kind is str and each in sys.modules:  # Pickle names the module of any other object.
            found.add(each)
    if rebuild.ANY_PACKAGE in found:  # The call may have imported modules of the program.
        for namespace in Modules((), copies_only_main=False).own.values():
            if namespace.get("__cached__"):
                source = "".join(linecache.getlines(namespace["__file__"]))
                names.update(words_in([source]))
    packages = {name.partition(".")[0] for name in found} - sys.stdlib_module_names
    return Uses(names, frozenset(_installed(packages - settings.KNOWN_LIBRARIES, modules)))


def _installed(packages: set[str], modules: Modules) -> Iterable[str]:
    loaded = (packages - _CARRIERS) & sys.modules.keys()
    return [name for name in loaded if not modules.is_own(name, sys.modules[name])]


def watch_environment(modules: Modules) -> dict[tuple[bytes, bytes], bool]:
    """Return a record of whether a call's own code was the first to give a variable a value.

    Only the first counts, since code that restores the environment writes every value again.
    """
    is_own: dict[tuple[bytes, bytes], bool] = {}
    putenv = os.putenv

    def noting(name: Any, value: Any, /) -> None:
        putenv(name, value)
        frames = traceback.walk_stack(sys._getframe(1))
        packages = (str(each.f_globals.get("__name__")).partition(".")[0] for each, _ in frames)
        writer = next((each for each in packages if each not in sys.stdlib_module_names), "")
        written = os.fsencode(name), os.fsencode(value)
        is_own.setdefault(written, not _installed({writer}, modules))

    os.putenv = noting
    return is_own


class Lasting(dict[frozenset[str], dict[Any, tuple[object, object]]]):
    """For the packages of a call, what each setting was before that call and after it."""

    def note(self, uses: Uses, before: Values, changed: Values) -> None:
        for key, value in changed.items():
            setters = {"load_dotenv"} if type(key) is bytes else settings.setters_of(key)
            if uses.packages and not uses.names & setters:
                kept = self.setdefault(uses.packages, {})
                kept[key] = kept[key][0] if key in kept else before.get(key), value

    def changes_for(self, uses: Uses, present: Values) -> Values:
        """A setting that the program has changed since then stays as the program has it."""
        used = [each for each in self if each & uses.packages]
        if not all(each <= uses.packages for each in used):
            raise NeedsNewChild("only a new process can tell which package has made a setting")
        return {
            key: after
            for packages in used
            for key, (before, after) in self[packages].items()
            if settings.are_equal(before, present.get(key))
        }
