"""Finds in a module's text the changes to files that Python does not report as they happen.

Native code and other programs write unseen, and a file that is opened to append may only be kept
for the jobs. A statement under a condition is left alone, since it may well run only once.
"""

from __future__ import annotations

import ast
import re
from collections.abc import Iterator

_RUNS = re.compile(r"(os\.)?system|(subprocess|sp)\.(run|call|check_call)")
_WRITES = re.compile(
    r"(.*\.)?((SD|Smiles|PDB|TDT|Mae|Parquet)Writer|MolTo\w*File|(to|write)_(parquet|feather|hdf))"
    r"|torch\.save|(pq|.*parquet)\.write_table"
)
_DELETES = re.compile(r"\s*(delete\s+from|drop\s+table|truncate)\s", re.IGNORECASE)


def find(statements: list[ast.stmt]) -> Iterator[tuple[str, int]]:
    """Yield what each such statement does, and its line."""
    for statement in statements:
        match statement:
            case ast.With(items, body):
                values, is_kept = [each.context_expr for each in items], False
                yield from find(body)
            case ast.Expr(value):
                values, is_kept = [value], False
            case ast.Assign(_, value) | ast.AnnAssign(_, _, ast.expr() as value):
                values, is_kept = [value], True
            case _:
                continue
        for call in values:
            if isinstance(call, ast.Call) and (deed := _deed(call, is_kept=is_kept)):
                yield deed, statement.lineno


def _deed(call: ast.Call, *, is_kept: bool) -> str:
    name = ast.unparse(call.func)
    last = name.rpartition(".")[2]
    modes = [each.value for each in call.keywords if each.arg == "mode"]
    if last in ("File", "open"):  # The mode comes first in the `open` of a path.
        modes += call.args[1:2] if name == "open" else call.args[-1:]
    mode = _text(modes)
    has_target = bool(call.args or call.keywords)
    if (_WRITES.fullmatch(name) and has_target) or (last == "File" and mode == "w"):
        return f"overwrites a file with {last}()"
    if last in ("execute", "executescript") and _DELETES.match(_text(call.args)):
        return "deletes from a database"
    if is_kept:
        return ""
    if _RUNS.fullmatch(name):
        return "runs another program"
    return "appends to a file" if mode in ("a", "a+", "ab", "at") else ""


def _text(nodes: list[ast.expr]) -> str:
    """Return the start of the first one, if that is a literal text."""
    match nodes:
        case [ast.Constant(str(text)) | ast.JoinedStr([ast.Constant(str(text)), *_]), *_]:
            return text
    return ""
