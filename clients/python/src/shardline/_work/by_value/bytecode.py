"""Finds what a function's code refers to."""

from __future__ import annotations

import dis
import re
from collections.abc import Iterable
from types import CodeType
from typing import NamedTuple


class Uses(NamedTuple):
    variables: dict[str, None]
    """The global variables that it reads or deletes, in order."""
    names: set[str]
    """Those, and the names of attributes."""
    imports: list[tuple[str, tuple[str, ...]]]
    """For each import statement, the module with any leading dots, and what is taken from it."""
    constants: list[object]
    functions: set[str]
    """Its own name, and those of the functions inside it."""
    lines: set[int]

    @property
    def last_line(self) -> int:
        return max(self.lines, default=0)


def uses_of(code: CodeType) -> Uses:
    uses, unread = Uses({}, set(), [], [], set(), set()), [code]
    while unread:
        code = unread.pop()
        unread += [each for each in code.co_consts if isinstance(each, CodeType)]
        uses.functions.add(code.co_name)
        uses.lines.update(line for _, _, line in code.co_lines() if line)
        uses.names.update(code.co_names)
        uses.constants.extend(code.co_consts)
        steps = [each for each in dis.get_instructions(code) if each.opname != "EXTENDED_ARG"]
        for index, step in enumerate(steps):
            if "GLOBAL" in step.opname or step.opname == "LOAD_NAME":
                uses.variables[step.argval] = None
            elif step.opname == "IMPORT_NAME":
                level, attributes = (each.argval for each in steps[index - 2 : index])
                uses.imports.append(("." * level + step.argval, attributes or ()))
    return uses


def words_in(values: Iterable[object]) -> list[str]:
    """Return the words of the texts among these values, any of which may name a variable."""
    return [word for each in values if type(each) is str for word in re.findall(r"\w+", each)]
