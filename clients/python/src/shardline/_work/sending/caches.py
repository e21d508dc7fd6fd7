"""Reads what `functools.lru_cache` has stored."""

from __future__ import annotations

import functools
import gc
from typing import Any


def _keys(cached: Any) -> list[Any]:
    """Only the garbage collector is shown a cache's table, which comes after any of its values."""
    attributes = vars(cached)
    tables = [each for each in gc.get_referents(cached) if type(each) is dict]
    return list([each for each in tables if each is not attributes][-1])


def entries_of(cached: Any) -> list[tuple[Any, Any, object]]:
    """Return the arguments, the keyword arguments and the value of each call in a cache."""
    probe: Any = functools.cache(dict)
    probe(name=None)
    mark, entries = _keys(probe)[0][0], []
    for key in _keys(cached):
        # A key is the arguments, then the mark and the keywords, and then any types of the values.
        parts = key if type(key) is tuple else (key,)
        split = next((index for index, each in enumerate(parts) if each is mark), len(parts))
        args, rest = parts[:split], parts[split + 1 :]
        if cached.cache_parameters()["typed"]:
            args, rest = (
                (args, rest[: (len(rest) - split) // 3 * 2]) if rest else (args[: split // 2], ())
            )
        keys = dict(zip(rest[::2], rest[1::2], strict=True))
        entries.append((args, keys, cached(*args, **keys)))
    return entries
