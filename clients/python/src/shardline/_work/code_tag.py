"""Derives a worker's tag from its code and constants, so that workers with others stand out."""

from __future__ import annotations

import hashlib
import os
from collections.abc import Iterable, Iterator
from contextlib import suppress
from types import CodeType
from typing import TYPE_CHECKING

from .sending import program
from .sending.bytecode import uses_of
from .sending.digests import is_constant, value_at
from .sending.reach import Reach
from .sending.text import compile_again

if TYPE_CHECKING:
    from .sending.parcel import Parcel


def derive(parcels: Iterable[Parcel], names: Iterable[object]) -> str:
    """names are the function and the setup, which count only if they are given as text."""
    whole = program.current()
    named = Reach(whole, {})
    facts = {name for name in names if isinstance(name, str)}
    for name in facts:
        named.reach_import(name.partition(":")[0])
    reaches = [named, *(each.reach for each in parcels)]
    sources = filter(None, (whole.source_of(name) for e in reaches for name in e.unloaded))
    modules = {name for each in reaches for name in (*each.imports, *each.namespaces)}
    texts = set(map(whole.file_text, whole.imported_by(modules & whole.own.keys())))
    texts.update(each.text for each in sources)
    for reach in reaches:
        facts.update(_constants(reach))
    # Bytecode depends on Python's version, so it counts only where no text stands for it. That is
    # so in a notebook, and if a file has been edited since it was imported.
    sent = {code for each in reaches for code, _ in each.codes if _is_written(code)}
    unexplained = {uses_of(code).digest for code in sent} - _digests_like(sent, texts)
    facts.update(texts, (each.hex() for each in unexplained))
    digest = hashlib.sha256("\0".join(sorted(facts)).encode(errors="replace"))
    return f"code-{digest.hexdigest()[:8]}"


def _is_written(code: CodeType) -> bool:
    """The methods that a dataclass generates follow from its text."""
    return code.co_filename != "<string>" and code.co_name != "<module>"


def _digests_like(sent: set[CodeType], texts: set[str]) -> set[bytes]:
    """Return the digests of those functions in the texts that have the name of a sent one."""
    names = {code.co_name for code in sent}
    found: list[CodeType] = []
    for text in texts:
        with suppress(SyntaxError, ValueError):  # It may be being edited.
            if any(name.strip("<>") in text for name in names):
                found.append(compile_again(text))
    for code in found:
        found += (each for each in code.co_consts if type(each) is CodeType)
    return {uses_of(code).digest for code in found if code.co_name in names}


def _constants(reach: Reach) -> Iterator[str]:
    """No path counts, so that the program may move."""
    for place in set(reach.copied) - reach.guessed:
        value = value_at(place)
        is_path = isinstance(value, os.PathLike) or (type(value) is str and os.path.isabs(value))
        if is_constant(value) and not is_path:
            yield f"{program.name_of(place)}={_text_of(value)}"


def _text_of(value: object) -> str:
    """Python refuses to write a long int in decimal."""
    if type(value) is tuple:
        return f"({', '.join(map(_text_of, value))})"
    return hex(value) if type(value) is int else repr(value)
