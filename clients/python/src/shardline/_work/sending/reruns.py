"""Decides whether a child may run one of the program's modules again, when a library imports it.

A library needs the module whole while it is imported, which is before any copy has been filled.
"""

from __future__ import annotations

import ast
import json
import re
from functools import cache
from importlib.metadata import Distribution, distributions
from pathlib import Path
from urllib.parse import urlparse
from urllib.request import url2pathname

from .program import read_file


def is_allowed(module: str, path: str) -> bool:
    """It is if the module is itself a library, or if its top cannot write."""
    return not _calls(ast.parse(read_file(path))) or any(
        _holds(each, module, Path(path)) for each in _required_distributions()
    )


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
