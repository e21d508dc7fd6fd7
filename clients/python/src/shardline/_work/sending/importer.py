"""Gives a child the program's modules without running any statement that the program has run.

A module that the program has loaded starts empty, and parcels assign its variables. One that the
program has not loaded is imported from the program's text, if the function asks for it. A loaded
one that has not been sent is refused, unless a library imports it and `reruns` allows that.
"""

from __future__ import annotations

import dis
import linecache
import sys
import traceback
from collections.abc import Sequence
from importlib.machinery import ModuleSpec, SourceFileLoader
from importlib.util import spec_from_file_location
from types import CodeType, ModuleType

from .. import refusals
from . import reruns
from .program import MAIN, dependencies, loaded, received


class _Loader(SourceFileLoader):
    def get_code(self, name: str) -> CodeType:
        path, text = received[name]
        if text:
            linecache.cache[path] = len(text), None, text.splitlines(keepends=True), path
        return compile(text, path, "exec", dont_inherit=True)


class _Refuser(SourceFileLoader):
    def __init__(self, name: str, refusal: str) -> None:
        super().__init__(name, "")
        self._refusal = refusal

    def get_code(self, name: str) -> CodeType:
        refusals.refuse(self._refusal)


class _Checker(SourceFileLoader):
    def exec_module(self, module: ModuleType) -> None:
        super().exec_module(module)
        if not reruns.agrees(self.name, self.path, vars(module)):
            refusals.refuse(
                f"a library imports your module {self.name!r}, so each child runs it again, and "
                "gets another text or other values than the program has; write the values into "
                "its file, and start the program again"
            )


def _refusal(name: str, path: str | None) -> str:
    """Return "" if this process may run a module that the program has run."""
    if name not in dependencies and not _is_in_import_statement():
        return (
            f"only a pickle or a text names the module {name!r}, so it has not been copied; import "
            "it and name its classes or functions in the function, or in setup="
        )
    if not path or reruns.is_allowed(name, path):
        return ""
    return (
        f"a library imports your module {name!r}, so each child would repeat the calls at its top; "
        "move them into a function that setup= calls too, or install the module as a dependency of "
        "that library"
    )


def _is_in_import_statement() -> bool:
    asker = next(
        frame
        for frame, _ in traceback.walk_stack(sys._getframe())
        if frame.f_globals is not globals()
        and not frame.f_code.co_filename.startswith("<frozen importlib")
    )
    return dis.opname[asker.f_code.co_code[asker.f_lasti]] == "IMPORT_NAME"


class _Finder:
    @staticmethod
    def find_spec(
        name: str, folders: Sequence[str] | None, reloaded: object = None
    ) -> ModuleSpec | None:
        if reloaded and name in received and name in loaded and not received[name].text:
            refusal = (
                f"the module {name!r} is a copy, which cannot be reloaded, in setup= too; move its "
                "statements into a function, and call that"
            )
            return ModuleSpec(name, _Refuser(name, refusal))
        if name in received:
            path = received[name].path
            return spec_from_file_location(name, path, loader=_Loader(name, path))
        if name not in loaded and name not in dependencies:
            return None
        specs = (each.find_spec(name, folders) for each in sys.meta_path if each is not _Finder)
        spec = next(filter(None, specs), None)
        origin = spec.origin if spec else None
        if refusal := _refusal(name, origin):
            return ModuleSpec(name, _Refuser(name, refusal))
        if spec and origin and name in reruns.samples and not reruns.is_library(name, origin):
            spec.loader = _Checker(name, origin)
        return spec


def begin() -> None:
    """Give this process a `__main__` for the program, in place of the one that started it."""
    sys.meta_path.insert(0, _Finder)
    sys.modules[MAIN] = ModuleType(MAIN)
