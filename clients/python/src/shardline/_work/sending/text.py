"""Reads a module's text: its imports, and the statements that change something."""

from __future__ import annotations

import ast
import os
import re
import threading
import warnings
from collections import defaultdict
from collections.abc import Iterator
from functools import cached_property, lru_cache
from typing import Any, NamedTuple

# Two threads that parse at once get a SystemError in Python 3.11, and mix up the warning filters.
_parsing = threading.RLock()
os.register_at_fork(
    before=_parsing.acquire, after_in_parent=_parsing.release, after_in_child=_parsing.release
)

_FUNCTIONS = ast.FunctionDef, ast.AsyncFunctionDef
_SCOPES = *_FUNCTIONS, ast.Lambda, ast.ClassDef, ast.comprehension
_MUTATORS = {
    *("add", "append", "clear", "discard", "extend", "insert"),
    *("pop", "remove", "setdefault", "sort", "update"),
}
# These statements of SQL leave a connection as it was.
_QUERY = re.compile(r"\s*(copy|export|from|install|select)\s(?!\s*\w+\s+from\s+')", re.IGNORECASE)

Names = tuple[str, ...]
"""The parts of a dotted name."""


class Statement(NamedTuple):
    action: str
    """Either "store", or "call" for a call whose value is not used."""
    names: Names
    function: str
    """The name of the function around the statement, if there is one."""
    line: int
    """Its first line, or that of a loop around it."""


class Text:
    """Use `read`, which parses each text once."""

    def __init__(self, source: str) -> None:
        try:
            self._tree = compile_again(source, ast.PyCF_ONLY_AST)
        except (SyntaxError, ValueError):  # Such a cell has not run.
            self._tree = ast.Module([], [])
        self.statements: list[Statement] = []
        # The dotted name that each imported name stands for. A relative one starts with dots.
        self.aliases: dict[str, str] = {}
        # For each function, and "" for the rest: the names that it has, and their first lines.
        self.mentions: dict[str, list[tuple[str, int]]] = defaultdict(list)
        unread: list[tuple[ast.AST, str, int]] = [(self._tree, "", 0)]
        while unread:
            node, function, loop = unread.pop()
            line = loop or getattr(node, "lineno", 0)
            self._note_names(node, function, line)
            self.statements += (Statement(*each, function, line) for each in _changes(node))
            if isinstance(node, (ast.For, ast.AsyncFor, ast.While)):
                loop = line
            if isinstance(node, _FUNCTIONS):
                function = node.name
            unread += [(child, function, loop) for child in ast.iter_child_nodes(node)]

    def _note_names(self, node: ast.AST, function: str, line: int) -> None:
        match node:
            case ast.Name(name) | ast.Attribute(_, name):
                self.mentions[function].append((name, line))
            case ast.ClassDef(name):
                self.mentions[name].append(("__init__", line))
            case ast.Import(aliases):
                for each in aliases:
                    package = each.name.partition(".")[0]
                    self.aliases[each.asname or package] = each.name if each.asname else package
            case ast.ImportFrom(module, aliases, level):
                for each in aliases:
                    whole = "." * level + ".".join(filter(None, [module, each.name]))
                    self.aliases[each.asname or each.name] = whole

    @cached_property
    def guarded(self) -> list[int]:
        """The lines of the statements that ask whether `__name__` is "__main__"."""
        return [
            line
            for statement in self._tree.body
            if any(map(_asks_for_main, _outside_scopes(statement)))
            for line in range(statement.lineno, (statement.end_lineno or 0) + 1)
        ]


def compile_again(source: str, flags: int = 0) -> Any:
    with _parsing, warnings.catch_warnings():
        warnings.simplefilter("ignore")  # Python has warned of this text before.
        return compile(source, "", "exec", flags, dont_inherit=True)


@lru_cache(4096)
def read(source: str) -> Text:
    return Text(source)


def _asks_for_main(node: ast.AST) -> bool:
    return isinstance(node, ast.Compare) and {"__name__", "'__main__'"} <= {
        ast.unparse(each) for each in (node.left, *node.comparators)
    }


def _outside_scopes(node: ast.AST) -> Iterator[ast.AST]:
    yield node
    if not isinstance(node, _SCOPES):
        for child in ast.iter_child_nodes(node):
            yield from _outside_scopes(child)


def _changes(node: ast.AST) -> list[tuple[str, Names]]:
    found = [
        ("call", _dotted(each.func if isinstance(each, ast.Call) else each))
        for each in getattr(node, "decorator_list", ())
    ]
    match node:
        case (
            ast.Attribute(ctx=ast.Store() | ast.Del()) | ast.Subscript(ctx=ast.Store() | ast.Del())
        ):
            found.append(("store", _dotted(node)))
        case ast.Call(called, [ast.Constant(str(whole)), *_]) if _patches(called):
            found.append(("store", tuple(whole.split("."))))
        case ast.Call(called, [target, ast.Constant(str(name)), *_]) if _patches(called):
            found.append(("store", _dotted(ast.Attribute(target, name))))
        case ast.Call(ast.Name("setattr"), [target, _, _]):
            found.append(("call", _dotted(ast.Attribute(target, "setattr"))))
        case ast.Expr(ast.Call(called, arguments)) if not any(map(_is_query, arguments[:1])):
            found.append(("call", _dotted(called)))
            if isinstance(called, ast.Attribute) and called.attr in _MUTATORS:
                found.append(("store", _dotted(called.value)))
    return [each for each in found if each[1]]


def _patches(called: ast.expr) -> bool:
    """This covers `setattr`, pytest's `monkeypatch` and `unittest.mock`."""
    names = _dotted(called)
    return names[-1:] == ("setattr",) or "patch" in names[-2:]


def _is_query(node: ast.expr) -> bool:
    match node:
        case ast.Constant(str(text)) | ast.JoinedStr([ast.Constant(str(text)), *_]):
            return bool(_QUERY.match(text)) and ";" not in text.rstrip("; \n")
    return False


def _dotted(node: ast.expr) -> Names:
    """Return the parts of `a.b.c` up to any subscript, or none for any other expression."""
    names: Names = ()
    while isinstance(node, (ast.Attribute, ast.Subscript)):
        names = (node.attr, *names) if isinstance(node, ast.Attribute) else ()
        node = node.value
    return (node.id, *names) if isinstance(node, ast.Name) else ()
