"""Gives a child the program's modules without running any statement that the program has run.

A module that the program has loaded starts empty, and parcels assign its variables. One that the
program has not loaded is imported from the program's text, if the function asks for it.
"""

from __future__ import annotations

import linecache
import sys
from importlib.machinery import ModuleSpec, SourceFileLoader
from importlib.util import spec_from_file_location
from types import CodeType, ModuleType

from .program import MAIN, received


class _Loader(SourceFileLoader):
    def get_code(self, name: str) -> CodeType:
        path, text = received[name]
        if text:
            linecache.cache[path] = len(text), None, text.splitlines(keepends=True), path
        return compile(text, path, "exec", dont_inherit=True)


class _Finder:
    @staticmethod
    def find_spec(name: str, *_: object) -> ModuleSpec | None:
        if name not in received:
            return None
        path = received[name].path
        return spec_from_file_location(name, path, loader=_Loader(name, path))


def begin() -> None:
    """Give this process a `__main__` for the program, in place of the one that started it."""
    sys.meta_path.insert(0, _Finder)
    sys.modules[MAIN] = ModuleType(MAIN)
