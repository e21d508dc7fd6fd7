"""Gives a child the program's modules without running any statement that the program has run.

A module that the program has loaded starts empty, and parcels assign its variables. One that the
program has not loaded is imported from the program's text, if the function asks for it. A loaded
one that has not been sent is refused, unless a library's own import statement needs it.
"""

from __future__ import annotations

import dis
import linecache
import sys
import traceback
from importlib.machinery import ModuleSpec, SourceFileLoader
from importlib.util import spec_from_file_location
from types import CodeType, ModuleType

from .. import refusals
from .program import MAIN, loaded, received


class _Loader(SourceFileLoader):
    def get_code(self, name: str) -> CodeType:
        path, text = received[name]
        if text:
            linecache.cache[path] = len(text), None, text.splitlines(keepends=True), path
        return compile(text, path, "exec", dont_inherit=True)


class _Refuser(SourceFileLoader):
    def get_code(self, name: str) -> CodeType:
        refusals.refuse(
            f"only a pickle or a text names the module {name!r}, so it has not been copied; import "
            "it and name its classes or functions in the function, or in setup="
        )


def _is_withheld(name: str) -> bool:
    if name not in loaded:
        return False
    asker = next(
        frame
        for frame, _ in traceback.walk_stack(sys._getframe(2))
        if not frame.f_code.co_filename.startswith("<frozen importlib")
    )
    return dis.opname[asker.f_code.co_code[asker.f_lasti]] != "IMPORT_NAME"


class _Finder:
    @staticmethod
    def find_spec(name: str, *_: object) -> ModuleSpec | None:
        if name not in received:
            return ModuleSpec(name, _Refuser(name, "")) if _is_withheld(name) else None
        path = received[name].path
        return spec_from_file_location(name, path, loader=_Loader(name, path))


def begin() -> None:
    """Give this process a `__main__` for the program, in place of the one that started it."""
    sys.meta_path.insert(0, _Finder)
    sys.modules[MAIN] = ModuleType(MAIN)
