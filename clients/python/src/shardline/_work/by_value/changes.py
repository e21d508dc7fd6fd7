"""Finds in the program's source what it changes in its libraries, which a child imports anew.

Inside a library nothing tells a setting from a cache, but the program's own statements do. The
target of an assignment is copied as it is now, which is right whether or not the statement has run.
What a setter has changed cannot be read, so the program must repeat that call in `setup`.
"""

from __future__ import annotations

import ast
import copyreg
import linecache
import os
import re
import sys
import threading
import traceback
import warnings
from collections.abc import Iterator
from contextlib import suppress
from functools import cached_property, lru_cache, partial, reduce
from inspect import getattr_static
from types import FunctionType, ModuleType
from typing import Any, NamedTuple

from . import effects, unsent
from .bytecode import uses_of
from .modules import Modules, Namespace
from .settings import KNOWN_LIBRARIES, Setting, Undo, is_plain, replace

# Two threads that parse at once get a SystemError in Python 3.11, and mix up the warning filters.
_parsing = threading.RLock()
os.register_at_fork(
    before=_parsing.acquire, after_in_parent=_parsing.release, after_in_child=_parsing.release
)

_MUTATORS = {
    *("add", "append", "clear", "discard", "extend", "insert"),
    *("pop", "remove", "setdefault", "sort", "update"),
}
_CONTAINERS = list, dict, set
# A child has these in order already, or `settings` sees to them.
_LEFT_ALONE = {
    "sys",
    "os",
    "shardline",
    "IPython",
    "linecache",
    "logging",
    "matplotlib",
    "warnings",
}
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
    """Either "assign", "mutate", "call", "register", or "setattr" for a computed name."""
    names: tuple[str, ...]
    """The target's dotted name."""
    function: str
    """The name of the function around the statement, if there is one."""
    line: int
    """Its first line, or that of a loop around it."""
    empties: bool = False
    """It assigns None, or clears a container."""


class Change(NamedTuple):
    statement: _Statement
    module: str
    path: tuple[str, ...]
    """The attributes that lead from the library's module to the target."""
    value: object

    @property
    def package(self) -> str:
        return self.module.partition(".")[0].lstrip("_")  # `_duckdb` is a part of `duckdb`.

    @property
    def may_fill_a_cache(self) -> bool:
        """Whether the target is empty, and the statement is not what has made it so."""
        is_empty = self.value is None or (type(self.value) in _CONTAINERS and not self.value)
        return is_empty and not self.statement.empties

    @property
    def setting(self) -> Setting:
        if self.statement.action == "register":
            return self.module, _add_reducers, self.value
        restore = _refill if self.statement.action == "mutate" else assign
        return self.module, restore, (self.path, self.value)


class Changes:
    """The search is done once, and the targets are read each time that they are asked for."""

    def __init__(self, modules: Modules) -> None:
        self.modules = modules
        found = [
            (change, namespace)
            for namespace in modules.own.values()
            for source in _sources(namespace)
            for statement in _statements(source)
            if (change := _resolve(statement, namespace, modules))
            and change.package not in _LEFT_ALONE
        ]
        self._calls = [each for each in found if each[0].statement.action == "call"]
        self._stores = [each for each in found if each[0].statement.action != "call"]
        self._setters = [each for each in self._calls if _is_setter(each[0])]
        self._with_effects = [
            (change, namespace)
            for change, namespace in self._calls
            if not _is_setter(change) and _targets_of(change, modules)
        ]

    def _now(self, found: list[tuple[Change, Namespace]]) -> Iterator[Change]:
        """Yield the changes whose targets exist, without the calls that cannot have run yet."""
        callers = None
        for (statement, *_), namespace in found:
            if statement.action == "call":
                callers = callers or _callers()
                if not _may_have_run(statement, callers.get(namespace["__name__"])):
                    continue
            change = _resolve(statement, namespace, self.modules)
            if change and change.value is not _MISSING:
                yield change

    def stored(self) -> Iterator[Change]:
        """Yield what the program may have assigned to a library, or put in its containers."""
        for change in self._now(self._stores):
            statement, module, path, value = change
            if statement.action == "setattr":
                for name, each in dict(_attributes(value)).items():
                    if name[:1] != "_" and is_plain(each):
                        yield Change(statement, module, (*path, name), each)
            elif statement.action == "assign" or type(value) in _CONTAINERS:
                yield self._narrowed(change)

    def _narrowed(self, change: Change) -> Change:
        """Leave out the reducers that libraries give to `copyreg`, as they do in a child too."""
        if change.value is not copyreg.dispatch_table:
            return change
        own = self.modules.own
        reducers = {
            kind: reducer
            for kind, reducer in copyreg.dispatch_table.copy().items()
            if kind.__module__ in own
            or (getattr(reducer, "__module__", "") in own and self.modules.find_in_libraries(kind))
        }
        statement = change.statement._replace(action="register")
        return Change(statement, "copyreg", ("dispatch_table",), reducers)

    def caused(self, sent: set[str], in_setup: set[str]) -> Iterator[Change]:
        """Yield what the program's calls have changed in libraries, unless a child repeats them.

        A call's targets are all copied or none is, since a part of them might contradict the rest.
        """
        for call in self._now(self._with_effects):
            if call.statement.function in sent or call.statement.names[-1] in in_setup:
                continue
            found = [
                Change(each._replace(function=call.statement.function), module, each.names, value)
                for module, each in _targets_of(call, self.modules)
                if (value := _stored_at(sys.modules.get(module), each.names)) is not _MISSING
                and (each.action == "assign" or type(value) in _CONTAINERS)
            ]
            found = list(map(self._narrowed, found))
            if effects.is_data([each.value for each in found]):
                yield from found

    def calls(self, function: object) -> bool:
        """Return whether a statement outside any function calls this one."""
        found = [each for each in self._calls if each[0].value is function]
        return any(not each.statement.function for each in self._now(found))

    def setters_in(self, functions: set[str]) -> set[str]:
        """Return the names of the setters that these functions call for their effects."""
        statements = (change.statement for change, _ in self._setters)
        return {each.names[-1] for each in statements if each.function in functions}

    def only_connects(self, sent: set[str]) -> bool:
        """Return whether these functions use DuckDB, and only through connections of their own."""
        uses = {use for name, use in self._uses_of_duckdb if name in sent}
        return uses == {"connect"}

    @cached_property
    def _uses_of_duckdb(self) -> set[tuple[str, str]]:
        return {
            (getattr(function, "name", "<lambda>"), use)
            for namespace in self.modules.own.values()
            for source in _sources(namespace)
            for function in ast.walk(_parsed(source))
            if isinstance(function, (ast.FunctionDef, ast.AsyncFunctionDef, ast.Lambda))
            for use in _uses_of_duckdb(function, namespace, self.modules)
        }

    def lost(
        self, sent: set[str], in_setup: set[str], used: set[str], carried: str = ""
    ) -> Iterator[Setting]:
        """Yield a refusal for each setter that a child would miss if it imported that library.

        The arguments are names: of the copied functions, in `setup`, and in all the copied code.
        Setters whose full names match the pattern carried are left out.
        """
        for change in self._now(self._setters):
            names, package = change.statement.names, change.package
            if re.fullmatch(carried, ".".join((change.module, *change.path))):
                continue
            # Any child may import a standard module.
            is_used = package in used or package not in sys.stdlib_module_names
            if is_used and change.statement.function not in sent and names[-1] not in in_setup:
                message = (
                    f"the program calls {'.'.join(names)}(), whose effect does not reach a child; "
                    "call it in setup= too"
                )
                yield change.module, refuse, message


def _uses_of_duckdb(node: ast.AST, namespace: Namespace, modules: Modules) -> Iterator[str]:
    """Yield the names in DuckDB that some code refers to, without those of classes."""
    match node:
        case ast.Constant(":default:") | ast.alias("duckdb", str()):
            yield "default_connection"
        case ast.ImportFrom("duckdb", aliases):
            yield from (each.name for each in aliases)
        case ast.Name() | ast.Attribute() if names := _dotted(node):
            change = _resolve(_Statement("call", names, "", 0), namespace, modules)
            if change and change.package == "duckdb" and not isinstance(change.value, type):
                yield change.path[-1]
        case _:
            for child in ast.iter_child_nodes(node):
                yield from _uses_of_duckdb(child, namespace, modules)


def _is_setter(change: Change) -> bool:
    package = change.package
    is_known = package in sys.stdlib_module_names or package in KNOWN_LIBRARIES
    setter = _SETTERS.get(package, "" if is_known else _SETTER)
    return bool(re.fullmatch(setter, ".".join(change.path)))


def _targets_of(call: Change, modules: Modules) -> list[tuple[str, _Statement]]:
    """Return the statements by which a pure Python library's function changes its modules."""
    if call.package in KNOWN_LIBRARIES or type(call.value) is not FunctionType:
        return []
    return [] if modules.has_native_code(call.package) else _stores_of(call.value)


@lru_cache(1024)
def _stores_of(called: FunctionType) -> list[tuple[str, _Statement]]:
    found: dict[tuple[str, tuple[str, ...]], _Statement] = {}
    for function in effects.reached_from(called):
        namespace, code = function.__globals__, function.__code__
        variables = uses_of(code).variables
        stores = [
            each
            for source in _sources(namespace)
            for each in _statements(source)
            if each.function == code.co_name
            and each.action in ("assign", "mutate")
            and each.names[0] in variables
            and type(namespace.get(each.names[0])) is not ModuleType
        ]
        stores += [_Statement("assign", (name,), "", 0) for name in effects.assigned_by(code)]
        found |= {(namespace["__name__"], each.names): each for each in stores}
    return [(module, each) for (module, _), each in sorted(found.items())]


def _stored_at(value: object, path: tuple[str, ...]) -> object:
    return reduce(lambda owner, name: _attributes(owner).get(name, _MISSING), path, value)


def _callers() -> dict[str, dict[str, int]]:
    """Return the current line of each function that has led here, by module."""
    callers: dict[str, dict[str, int]] = {}
    for frame, line in traceback.walk_stack(sys._getframe()):
        lines = callers.setdefault(frame.f_globals.get("__name__", ""), {})
        if frame.f_code.co_filename == frame.f_globals.get("__file__"):
            lines[frame.f_code.co_name.replace("<module>", "")] = line
    return callers


def _may_have_run(statement: _Statement, reached: dict[str, int] | None) -> bool:
    """reached has the current line of each function of the module that has led to `work`."""
    if reached is None:  # Most functions of such a module are never called.
        return not statement.function
    return statement.line <= reached.get(statement.function, statement.line)


def _sources(namespace: Namespace) -> list[str]:
    """Return a module's text, or the cells that a notebook has run."""
    if isinstance(cells := namespace.get("_ih"), list):
        return cells
    if namespace.get("__name__") == "__main__" and sys.argv[:1] == ["-c"]:
        return sys.orig_argv[-len(sys.argv) :][:1]
    linecache.checkcache(file := namespace.get("__file__") or "")  # It may have been reloaded.
    return ["".join(linecache.getlines(file, namespace))]


def _parsed(source: str) -> ast.AST:
    try:
        with _parsing, warnings.catch_warnings():
            warnings.simplefilter("ignore")  # Python has warned of this text before.
            return ast.parse(source)
    except (SyntaxError, ValueError):  # Such a cell has not run.
        return ast.Module([], [])


@lru_cache(1024)
def _statements(source: str) -> list[_Statement]:
    unread = [(_parsed(source), "", 0)]
    found = []
    # What the names that a function imports stand for.
    imported: dict[tuple[str, str], list[str]] = {}
    emptying: set[ast.AST] = set()
    while unread:
        node, function, loop = unread.pop()
        for mark in getattr(node, "decorator_list", ()):
            unread.append((ast.copy_location(ast.Expr(mark), mark), function, loop))
        line = loop or getattr(node, "lineno", 0)
        if isinstance(node, (ast.For, ast.AsyncFor, ast.While)):
            loop = line
        if isinstance(node, (ast.FunctionDef, ast.AsyncFunctionDef)):
            function = node.name
        unread += [(child, function, loop) for child in ast.iter_child_nodes(node)]
        match node:
            case ast.Assign(targets, ast.Constant(None)):
                emptying.update(targets)
            case ast.Expr(ast.Call(ast.Attribute(_, "clear"))):
                emptying.add(node)
        match node:
            case ast.Import(aliases) | ast.ImportFrom(_, aliases, 0) if function:
                for alias in aliases:
                    whole = f"{getattr(node, 'module', '')}.{alias.name}".lstrip(".")
                    imported[function, alias.asname or alias.name] = whole.split(".")
                continue
            case ast.Call(ast.Name("setattr"), [target, ast.Constant(str(name)), _]):
                action, names = "assign", _dotted(ast.Attribute(target, name))
            case ast.Call(ast.Name("setattr"), [target, _, _]):
                action, names = "setattr", _dotted(target)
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
            found.append(_Statement(action, names, function, line, node in emptying))
    for index, each in enumerate(found):
        if start := imported.get((each.function, each.names[0])):
            found[index] = each._replace(names=(*start, *each.names[1:]))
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


def _resolve(statement: _Statement, namespace: Namespace, modules: Modules) -> Change | None:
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
    if statement.action == "assign" and not is_stored:
        value = _MISSING
    return Change(statement, place[0], place[1:], value) if place else None


def _attributes(value: object) -> Any:
    with suppress(AttributeError):
        base: Any = type if issubclass(type(value), type) else object
        return base.__getattribute__(value, "__dict__")
    return {}


def assign(module: ModuleType, value: tuple[tuple[str, ...], object]) -> Undo:
    (*owners, name), new = value
    return replace(reduce(getattr, owners, module), name, new)


def _refill(module: ModuleType, value: tuple[tuple[str, ...], Any]) -> Undo:
    """The library may know its container by other names too."""
    path, new = value
    old: Any = getattr(reduce(getattr, path[:-1], module), path[-1], None)
    if type(old) is not type(new):
        return assign(module, value)
    before = old.copy()
    _fill(old, new.copy())
    return partial(_fill, old, before)


def _add_reducers(_: ModuleType, value: dict[type, Any]) -> Undo:
    table = copyreg.dispatch_table
    before = {kind: table[kind] for kind in value if kind in table}
    table.update(value)

    def undo() -> None:
        for kind in value:
            table.pop(kind, None)
        table.update(before)

    return undo


def _fill(container: Any, contents: Any) -> None:
    container.clear()
    (container.extend if type(container) is list else container.update)(contents)


def refuse(_: ModuleType, value: str) -> None:
    unsent.refuse(value)
