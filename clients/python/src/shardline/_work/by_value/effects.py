"""Reads a library's function, to find the variables that a call of it may have changed.

Copying all of a library's private variables would bring along caches, and flags that stand for work
done in this process alone. So only code that the program calls for its effect is looked at.
"""

from __future__ import annotations

import dis
import re
import sys
from pathlib import PurePath
from types import CodeType, FunctionType, ModuleType
from typing import Any

from .bytecode import uses_of

# Code with one of these names may change the process itself, which no copy of a variable repeats.
_OF_THE_PROCESS = {
    *("atexit", "chdir", "ctypes", "environ", "getpid", "meta_path", "putenv", "resource"),
    *("signal", "socket", "subprocess", "Thread", "umask"),
}
_WHOLE = type(None), int, float, complex, str, bytes, re.Pattern, PurePath, FunctionType, type
_MOST_FUNCTIONS, _MOST_OBJECTS = 50, 100_000


def reached_from(called: FunctionType) -> list[FunctionType]:
    """Return it and the functions of its package that it names, or none if they may do more."""
    package, found = _package_of(called), [called]
    for function in found:
        uses = uses_of(function.__code__)
        if uses.names & _OF_THE_PROCESS or len(found) > _MOST_FUNCTIONS:
            return []
        named = [function.__globals__.get(name) for name in uses.variables]
        packages = {*map(_package_of, named), *(name.partition(".")[0] for name, _ in uses.imports)}
        if packages - sys.stdlib_module_names - {package, ""}:
            return []
        for module in [each for each in named if type(each) is ModuleType]:
            named += map(vars(module).get, sorted(uses.names))
        for each in named:
            if type(each) is FunctionType and _package_of(each) == package and each not in found:
                found.append(each)
    return found if package else []


def _package_of(value: Any) -> str:
    if type(value) is FunctionType:
        name = value.__globals__.get("__name__", "")
    elif type(value) is ModuleType:
        name = value.__name__
    else:
        name = (value if type(value) in (type, type(len)) else type(value)).__module__
    return str(name or "").partition(".")[0]


def assigned_by(code: CodeType) -> set[str]:
    return {each.argval for each in dis.get_instructions(code) if each.opname == "STORE_GLOBAL"}


def is_data(value: object) -> bool:
    """Return whether a value is made of nothing but Python's containers and plain objects."""
    seen: set[int] = set()
    unread: list[Any] = [value]
    while unread and len(seen) + len(unread) < _MOST_OBJECTS:
        kind = type(each := unread.pop())
        if issubclass(kind, _WHOLE) or id(each) in seen:
            continue
        seen.add(id(each))
        if kind is dict:
            unread += *each, *each.values()
        elif kind in (list, tuple, set, frozenset):
            unread += each
        elif _is_plain_class(kind) and hasattr(each, "__dict__"):
            unread += vars(each).values()
        else:
            return False
    return not unread


def _is_plain_class(kind: Any) -> bool:
    return kind.__new__ is object.__new__ and not hasattr(kind, "__del__")
