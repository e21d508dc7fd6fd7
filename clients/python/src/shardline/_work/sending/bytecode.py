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
    identities: set[str]
    """The names that it compares something with by `is`."""
    digest: bytes
    """It is the same wherever in a file the function stands."""


@lru_cache(1 << 14)
def uses_of(code: CodeType) -> Uses:
    uses = Uses({}, set(), set(code.co_names), set(), [], set(), set(), b"")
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
            owner = steps[index - 1].argval  # One step may load two variables.
            uses.attributes.add(
                (str(owner[-1] if type(owner) is tuple and owner else owner), value)
            )
        elif action == "IS_OP":
            uses.identities.add(str(steps[index - 1].argval))
        elif action == "LOAD_CONST":
            texts = value if type(value) is tuple else [value]
            uses.words.update(*(words_in(each) for each in texts if type(each) is str))
        if type(value) is CodeType:
            value = _add(uses, uses_of(value))
        elif type(value) is frozenset:
            value = sorted(map(repr, value))
        outline.append((action, positions.get(value) if step.opcode in _JUMPS else value))
    return uses._replace(digest=hashlib.blake2b(ascii(outline).encode(), digest_size=16).digest())


@lru_cache(1024)
def called_name(code: CodeType, offset: int) -> str:
    """Return the global name that the step at this offset calls, or "" if it calls none."""
    steps = list(dis.get_instructions(code))
    last = max(index for index, step in enumerate(steps) if step.offset <= offset)
    while steps[last].opname in ("PRECALL", "EXTENDED_ARG"):
        last += 1
    depth = 0
    for step in reversed(steps[: last + 1]) if steps[last].opname.startswith("CALL") else ():
        if step.opcode in _JUMPS:
            break
        depth += dis.stack_effect(step.opcode, step.arg)
        if depth == 0 and step.opname in ("LOAD_METHOD", "LOAD_ATTR"):
            break
        if depth > 0:  # The call's expression starts here.
            return str(step.argval) if step.opname == "LOAD_GLOBAL" else ""
    return ""


def only_asks_type(code: CodeType, kinds: set[str]) -> bool:
    """Return whether `type` is only called, and only `type(x)` is compared with these by `is`."""
    steps = [each for each in dis.get_instructions(code) if each.opname not in _PADDING]
    calls = {
        index
        for index, each in enumerate(steps)
        if each.opname in ("CALL", "CALL_FUNCTION") and each.arg == 1
        if called_name(code, each.offset) == "type"
    }
    uses = [each for each in steps if each.opcode in dis.hasname and each.argval == "type"]
    compared = {
        index - 2
        for index, each in enumerate(steps)
        if each.opname == "IS_OP" and str(steps[index - 1].argval) in kinds
    }
    inner = (only_asks_type(each, kinds) for each in code.co_consts if type(each) is CodeType)
    return len(uses) == len(calls) and compared <= calls and all(inner)


def renamed(code: CodeType, old: str, new: str) -> CodeType:
    return code.replace(
        co_names=tuple(new if each == old else each for each in code.co_names),
        co_consts=tuple(renamed(e, old, new) if type(e) is CodeType else e for e in code.co_consts),
    )


def words_in(text: str) -> list[str]:
    return re.findall(r"[^\W\d]\w*", text)


def _add(outer: Uses, inner: Uses) -> bytes:
    outer.variables.update(inner.variables)
    outer.imports.extend(inner.imports)
    for field in "assigned", "names", "words", "attributes", "identities":
        getattr(outer, field).update(getattr(inner, field))
    return inner.digest
