"""Finds what a function's code refers to."""

from __future__ import annotations

import dis
import hashlib
import re
from functools import lru_cache
from types import CodeType
from typing import NamedTuple

# These depend on the rest of the file, as does the choice of LOAD_METHOD.
_PADDING = "EXTENDED_ARG", "NOP", "PUSH_NULL"
_JUMPS = {*dis.hasjrel, *dis.hasjabs}
_IGNORES_ORDER = {"all", "any", "bool", "frozenset", "isinstance", "len", "max", "min", "set"}
_IGNORES_ORDER |= {"sorted", "type", "difference", "intersection", "isdisjoint", "issubset"}
_IGNORES_ORDER |= {"isin", "issuperset", "union"}
_OPERATORS = "BINARY_", "COMPARE_OP", "CONTAINS_OP", "IS_OP"


class Uses(NamedTuple):
    """All of this covers the functions inside the code too."""

    variables: dict[str, None]
    """The global variables that it reads, in order."""
    assigned: set[str]
    """The global variables that it assigns."""
    names: set[str]
    """Both kinds, and the names of attributes."""
    words: set[str]
    """The words of its texts, any of which may name a variable."""
    imports: list[tuple[str, tuple[str, ...]]]
    """For each import statement, the module with any leading dots, and what is taken from it."""
    attributes: set[tuple[str, str]]
    """Each `a.b`."""
    stores: set[tuple[str, str]]
    """Each `a.b` that it assigns."""
    ordered: set[str]
    """The variables, attributes and keys that it uses in a way that the order of a set affects."""
    functions: set[str]
    """Its own name, and those of the functions inside it."""
    digest: bytes
    """It is the same wherever in a file the function stands."""


@lru_cache(1 << 14)
def uses_of(code: CodeType) -> Uses:
    uses = Uses({}, set(), set(code.co_names), set(), [], set(), set(), set(), {code.co_name}, b"")
    steps: list[dis.Instruction] = []
    positions = {}
    for step in dis.get_instructions(code):
        positions[step.offset] = len(steps)
        if step.opname not in _PADDING:
            steps.append(step)
    outline: list[object] = [code.co_varnames, code.co_argcount, code.co_kwonlyargcount]
    for index, step in enumerate(steps):
        action, value = step.opname.replace("LOAD_METHOD", "LOAD_ATTR"), step.argval
        if action == "KW_NAMES":  # Other versions of Python load these as a constant.
            uses.words.update(code.co_consts[step.arg or 0])
        elif action in ("LOAD_GLOBAL", "LOAD_NAME"):
            uses.variables[value] = None
        elif action in ("STORE_GLOBAL", "DELETE_GLOBAL"):
            uses.assigned.add(value)
        elif action == "IMPORT_NAME":
            level, taken = (each.argval for each in steps[index - 2 : index])
            uses.imports.append(("." * level + value, taken or ()))
        elif action == "LOAD_ATTR":
            uses.attributes.add((str(steps[index - 1].argval), value))
        elif action == "STORE_ATTR":
            uses.stores.add((str(steps[index - 1].argval), value))
        elif action == "LOAD_CONST":
            texts = value if type(value) is tuple else [value]
            uses.words.update(*(words_in(each) for each in texts if type(each) is str))
        if action.startswith("LOAD_") and _may_use_order(steps, index):
            uses.ordered.add(str(value[-1] if "FAST" in action and type(value) is tuple else value))
        if type(value) is CodeType:
            value = _add(uses, uses_of(value))
        elif type(value) is frozenset:
            value = sorted(map(repr, value))
        outline.append((action, positions.get(value) if step.opcode in _JUMPS else value))
    return uses._replace(digest=hashlib.blake2b(ascii(outline).encode(), digest_size=16).digest())


def words_in(text: str) -> list[str]:
    return re.findall(r"[^\W\d]\w*", text)


def _add(outer: Uses, inner: Uses) -> bytes:
    outer.variables.update(inner.variables)
    outer.imports.extend(inner.imports)
    for field in "assigned", "names", "words", "attributes", "stores", "ordered", "functions":
        getattr(outer, field).update(getattr(inner, field))
    return inner.digest


def _may_use_order(steps: list[dis.Instruction], index: int) -> bool:
    """Return False if what this step loads only meets an operator, a method or, say, `sorted`."""
    start, next_step = index, steps[index + 1]
    if steps[index].opname == "LOAD_CONST":
        if not (next_step.opname == "BINARY_SUBSCR" or next_step.argrepr == "[]"):
            return False
        index, start = index + 1, index - 1
    user = _user_of(steps, index)
    if user.opname in ("LOAD_ATTR", "LOAD_METHOD"):
        return user.argval in ("pop", "__iter__")
    if user.opname.startswith((*_OPERATORS, "TO_BOOL", "POP_JUMP")):
        return False
    while steps[start].opname == "LOAD_ATTR":
        start -= 1
    return steps[index].opname != "LOAD_CLOSURE" and (
        str(steps[start - 1].argval) not in _IGNORES_ORDER
    )


def _user_of(steps: list[dis.Instruction], index: int) -> dis.Instruction:
    """Return the step that takes a loaded value off the stack."""
    above = 0
    for step in steps[index + 1 :]:
        above += dis.stack_effect(step.opcode, step.arg)
        if above <= 0:
            break
    return step
