"""Decides whether a child may run one of the program's modules again, when a library imports it.

A library needs the module whole while it is imported, which is before any copy has been filled.
The child then checks that this run has given the module the program's text and values.
"""

from __future__ import annotations

import ast
import json
import re
import sys
from functools import cache, lru_cache
from importlib.metadata import Distribution, distributions
from pathlib import Path
from urllib.parse import urlparse
from urllib.request import url2pathname

from . import changes, objects
from .digests import Digester, is_constant
from .program import MAIN, Namespace, Program, namespace_of, read_file
from .text import compile_again

Sample = tuple[list[str], bytes]
"""Some of a module's variables, and a digest of its text and their values."""

samples: dict[str, Sample] = {}
"""In a child, what the program has sent of those."""


def is_allowed(module: str, path: str) -> bool:
    """It is if the module is itself a library, or if its top cannot write."""
    return _is_plain(read_file(path)) or is_library(module, path)


@cache
def is_library(module: str, path: str) -> bool:
    return any(_holds(each, module, Path(path)) for each in _required_distributions())


def take_samples(program: Program) -> dict[str, Sample]:
    """Return a sample of each module that a child may run only because its top calls nothing."""
    found, statements = {}, changes.of(program)
    for module, text in _plain_texts(program).items():
        variables = namespace_of(sys.modules.get(module)).copy()
        names = {name for name, value in variables.items() if is_constant(value)}
        if module in program.own:
            names.update(
                name
                for name, value in variables.items()
                if type(value) in (list, dict, set) and statements.touching((module, name))
            )
        else:  # What is assigned later is copied or refused, as in any library.
            names -= {each.place[1] for each in statements.stores if each.place[0] == module}
            names -= _set_by_functions(text)
        chosen = sorted(name for name in names if name[:2] != "__")
        found[module] = chosen, _digest(text, variables, chosen)
    return found


def agrees(module: str, path: str, variables: Namespace) -> bool:
    """Return whether a module that has just been run is like the program's."""
    names, digest = samples[module]
    return digest != b"" and _digest(read_file(path), variables, names) == digest


def _digest(text: str, variables: Namespace, names: list[str]) -> bytes:
    try:
        return Digester().of((text, [variables.get(name) for name in names]))
    except (objects.Unsendable, RecursionError):
        return b""


def _plain_texts(program: Program) -> dict[str, str]:
    if _plain_texts not in program.cache:
        texts = {name: program.file_text(name) for name in program.own.keys() - {MAIN}}
        for name in program.dependencies:
            path = str(namespace_of(sys.modules.get(name)).get("__file__"))
            if path.endswith(".py") and not is_library(name, path):
                texts[name] = read_file(path)
        program.cache[_plain_texts] = {
            name: text for name, text in sorted(texts.items()) if text and _is_plain(text)
        }
    found: dict[str, str] = program.cache[_plain_texts]
    return found


@lru_cache(1024)
def _is_plain(text: str) -> bool:
    """Return whether a module's top calls nothing."""
    try:
        return not _calls(compile_again(text, ast.PyCF_ONLY_AST))
    except SyntaxError:  # It is being edited.
        return False


@lru_cache(1024)
def _set_by_functions(text: str) -> set[str]:
    nodes = ast.walk(compile_again(text, ast.PyCF_ONLY_AST))
    return {name for node in nodes if isinstance(node, ast.Global) for name in node.names}


def _calls(node: ast.AST) -> bool:
    """Return whether a statement calls anything when it is run. A function's body is not run."""
    if isinstance(node, ast.Call) or getattr(node, "decorator_list", None):
        return True
    if isinstance(node, (ast.FunctionDef, ast.AsyncFunctionDef, ast.Lambda)):
        return _calls(node.args)
    if isinstance(node, ast.If) and ast.unparse(node.test) == "__name__ == '__main__'":
        return any(map(_calls, node.orelse))
    return any(map(_calls, ast.iter_child_nodes(node)))


@cache
def _required_distributions() -> list[Distribution]:
    """Return the installed packages that another one lists among its dependencies."""
    installed = list(distributions())
    required = {
        _project(line)
        for each in installed
        for line in each.requires or ()
        if _project(line) != _project(each.name or "")
    }
    return [each for each in installed if _project(each.name or "") in required]


def _project(requirement: str) -> str:
    return re.sub(r"[-_.]+", "-", re.split(r"[^\w.-]", requirement)[0]).lower()


def _holds(distribution: Distribution, module: str, path: Path) -> bool:
    origin = json.loads(distribution.read_text("direct_url.json") or "{}")
    if origin.get("dir_info", {}).get("editable"):
        folder = Path(url2pathname(urlparse(origin["url"]).path))
        return path.resolve().is_relative_to(folder.resolve())
    package = module.partition(".")[0]
    return any(file.parts[0].removesuffix(".py") == package for file in distribution.files or ())
