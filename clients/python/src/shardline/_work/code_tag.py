"""Derives a worker's tag from its function's text, so that workers with other code stand out."""

from __future__ import annotations

import hashlib
from collections.abc import Iterable, Iterator
from typing import TYPE_CHECKING

from .sending import program

if TYPE_CHECKING:
    from .sending.parcel import Parcel


def derive(parcels: Iterable[Parcel], names: Iterable[object]) -> str:
    """names are the function and the setup, which count only if they are given as text."""
    texts = {text for parcel in parcels for text in _texts_of(parcel)}
    for name in names:
        if isinstance(name, str):
            texts |= {name, *_texts_of_modules(program.current(), [name.partition(":")[0]])}
    return (
        "code-" + hashlib.sha256("\0".join(sorted(texts)).encode(errors="replace")).hexdigest()[:8]
    )


def _texts_of(parcel: Parcel) -> Iterator[str]:
    """A notebook has no file, so the lines of its functions stand for it. No path counts."""
    reach = parcel.reach
    for lines in parcel.pickler.lines.values():
        yield "".join(line for _, line in sorted(lines.items()))
    script = [program.MAIN] if any(place[0] == program.MAIN for place in reach.places) else []
    yield from _texts_of_modules(reach.program, [*script, *reach.imports, *reach.unloaded])


def _texts_of_modules(whole: program.Program, modules: Iterable[str]) -> Iterator[str]:
    for name in modules:
        if name in whole.own:
            yield whole.file_text(name)
        elif source := whole.source_of(name):
            yield source.text
