"""Finds in the program's source what it changes in its libraries, which a child imports anew.

Inside a library nothing tells a setting from a cache, but the program's own statements do. The
target of an assignment is copied as it is now, which is right whether or not the statement has run.
What a setter has changed cannot be read, so the program must repeat that call in `setup`.
"""

from __future__ import annotations

import ast
import linecache
import re
import sys
import traceback
import warnings
from collections.abc import Iterator
from contextlib import suppress
from functools import lru_cache, reduce
from inspect import getattr_static
from types import ModuleType
from typing import Any, NamedTuple

from . import unsent
from .modules import Modules, Namespace
from .settings import KNOWN_LIBRARIES, Setting

_MUTATORS = {
    *("add", "append", "clear", "discard", "extend", "insert"),
    *("pop", "remove", "setdefault", "sort", "update"),
}
_CONTAINERS = list, dict, set
# A child has these in order already, or `settings` sees to them.
_LEFT_ALONE = {"sys", "os", "shardline", "IPython", "logging", "matplotlib", "warnings"}
_SETTER = r"(?i:(.*\.)?(set|register|enable|disable|config).*)"
# In these packages, and in the other known and standard ones, only the listed calls are lost.
_SETTERS = {
    "calendar": "setfirstweekday",
    "codecs": "register.*",
    "csv": "register_dialect",
    "duckdb": "execute|executemany|sql|query|register.*|create_function|load_extension|set_.*",
    "numbers": r".*\.register",
    "pandas": ".*register_.*_accessor",
    "rdkit": r"(.*\.)?LogTo.*",
    "sqlite3": "register_.*",
}
# These statements of SQL leave a connection as it was.
_QUERY = re.compile(r"\s*(copy|export|from|install|select)\s(?!\s*\w+\s+from\s+')", re.IGNORECASE)
_MISSING = object()


class _Statement(NamedTuple):
    action: str
    """Either "assign", "mutate" or "call"."""
    names: tuple[str, ...]
    """The target's dotted name."""
    function: str
    """The name of the function around the statement, if there is one."""
    line: int
    """Its first line, or that of a loop around it."""


class _Change(NamedTuple):
    statement: _Statement
    module: str
    path: tuple[str, ...]
    """The attributes that lead from the library's module to the target."""
    value: object

    @property
    def package(self) -> str:
        return self.module.partition(".")[0].lstrip("_")  # `_duckdb` is a part of `duckdb`.


class Changes:
    def __init__(self, modules: Modules) -> None:
        self.modules = modules
        callers: dict[str, dict[str, int]] = {}
        for frame, line in traceback.walk_stack(None):
            lines = callers.setdefault(frame.f_globals.get("__name__", ""), {})
            if frame.f_code.co_filename == frame.f_globals.get("__file__"):
                lines[frame.f_code.co_name.replace("<module>", "")] = line
        self._changes = [
            change
            for name, namespace in modules.own.items()
            for source in _sources(namespace)
            for statement in _statements(source)
            if statement.action != "call" or _may_have_run(statement, callers.get(name))
            if (change := _resolve(statement, namespace, modules))
            and change.package not in _LEFT_ALONE
        ]

    def copied(self) -> Iterator[Setting]:
        for statement, module, path, value in self._changes:
            if statement.action == "assign":
                yield module, _assign, (path, value)
            elif statement.action == "mutate" and type(value) in _CONTAINERS:
                yield module, _refill, (path, value)

    def calls(self, function: object) -> bool:
        """Return whether a statement outside any function calls this one."""
        return any(each.value is function and not each.statement.function for each in self._changes)

    def lost(self, sent: set[str], in_setup: set[str], used: set[str]) -> Iterator[Setting]:
        """Yield a refusal for each setter that a child would miss if it imported that library.

        The arguments are names: of the copied functions, in `setup`, and in all the copied code.
        """
        for change in self._changes:
            (action, names, function, _), package = change.statement, change.package
            is_standard = package in sys.stdlib_module_names
            setter = _SETTERS.get(
                package, "" if is_standard or package in KNOWN_LIBRARIES else _SETTER
            )
            if (
                action == "call"
                and re.fullmatch(setter, ".".join(change.path))
                and function not in sent
                and names[-1] not in in_setup
                and (package in used or not is_standard)  # Any child may import a standard module.
            ):
                message = (
                    f"the program calls {'.'.join(names)}(), whose effect does not reach a child; "
                    "call it in setup= too"
                )
                yield change.module, _refuse, message


def _may_have_run(statement: _Statement, reached: dict[str, int] | None) -> bool:
    """reached has the current line of each function of the module that has led to `work`."""
    if reached is None:  # Most functions of such a module are never called.
        return not statement.function
    return statement.line <= reached.get(statement.function, statement.line)


def _sources(namespace: Namespace) -> list[str]:
    """Return a module's text, or the cells that a notebook has run."""
    if isinstance(cells := namespace.get("_ih"), list):
        return cells
    return ["".join(linecache.getlines(namespace.get("__file__") or "", namespace))]


@lru_cache(1024)
def _statements(source: str) -> list[_Statement]:
    try:
        with warnings.catch_warnings():
            warnings.simplefilter("ignore")  # Python has warned of this text before.
            unread: list[tuple[ast.AST, str, int]] = [(ast.parse(source), "", 0)]
    except (SyntaxError, ValueError):  # Such a cell has not run.
        return []
    found = []
    while unread:
        node, function, loop = unread.pop()
        for each in getattr(node, "decorator_list", ()):
            unread.append((ast.copy_location(ast.Expr(each), each), function, loop))
        line = loop or getattr(node, "lineno", 0)
        if isinstance(node, (ast.For, ast.AsyncFor, ast.While)):
            loop = line
        if isinstance(node, (ast.FunctionDef, ast.AsyncFunctionDef)):
            function = node.name
        unread += [(child, function, loop) for child in ast.iter_child_nodes(node)]
        match node:
            case ast.Attribute(ctx=ast.Store()):
                action, names = "assign", _dotted(node)
            case ast.Subscript(value=target, ctx=ast.Store() | ast.Del()):
                action, names = "mutate", _dotted(_container(target))
            case ast.Expr(ast.Call(ast.Attribute(target, method))) if method in _MUTATORS:
                action, names = "mutate", _dotted(_container(target))
                if names:  # It need not be a container, as in `jax.config.update`.
                    found.append(_Statement("call", (*names, method), function, line))
            case ast.Expr(ast.Call(target, arguments)) if not any(map(_is_query, arguments[:1])):
                action, names = "call", _dotted(target)
            case _:
                continue
        if names:
            found.append(_Statement(action, names, function, line))
    return found


def _is_query(node: ast.expr) -> bool:
    match node:
        case ast.Constant(str(text)) | ast.JoinedStr([ast.Constant(str(text)), *_]):
            return bool(_QUERY.match(text)) and ";" not in text.rstrip("; \n")
    return False


def _container(node: ast.expr) -> ast.expr:
    return _container(node.value) if isinstance(node, ast.Subscript) else node


def _dotted(node: ast.expr) -> tuple[str, ...]:
    """Return the parts of `a.b.c`, or none for any other expression."""
    if isinstance(node, ast.Attribute):
        owner = _dotted(node.value)
        return owner and (*owner, node.attr)
    return (node.id,) if isinstance(node, ast.Name) else ()


def _resolve(statement: _Statement, namespace: Namespace, modules: Modules) -> _Change | None:
    """Return where the target is, if it is in a library. None of the library's code is run."""
    first, *attributes = statement.names
    value = namespace.get(first, sys.modules.get(first, _MISSING))  # A function may import it.
    place: tuple[str, ...] = ()
    if callable(value) or type(value) in _CONTAINERS or _attributes(value):
        place = modules.library_variables.get(id(value), ())
    is_stored = True
    for name in attributes:
        if issubclass(type(value), ModuleType):
            module = _attributes(value).get("__name__", "")
            place = (module,) if module in modules.libraries else ()
        is_stored, place = name in _attributes(value), place and (*place, name)
        value = getattr_static(value, name, _MISSING)
    if not place or value is _MISSING or (statement.action == "assign" and not is_stored):
        return None
    return _Change(statement, place[0], place[1:], value)


def _attributes(value: object) -> Any:
    with suppress(AttributeError):
        base: Any = type if issubclass(type(value), type) else object
        return base.__getattribute__(value, "__dict__")
    return {}


def _assign(module: ModuleType, value: tuple[tuple[str, ...], object]) -> None:
    (*owners, name), new = value
    setattr(reduce(getattr, owners, module), name, new)


def _refill(module: ModuleType, value: tuple[tuple[str, ...], Any]) -> None:
    path, new = value
    owner = reduce(getattr, path[:-1], module)
    old: Any = getattr(owner, path[-1], None)
    if type(old) is not type(new):
        setattr(owner, path[-1], new)
    elif old is not new:  # The library may know it by other names too.
        old.clear()
        (old.extend if type(old) is list else old.update)(new)


def _refuse(_: ModuleType, value: str) -> None:
    unsent.refuse(value)
