"""Rebuilds in a worker's child what `packing` has made."""

from __future__ import annotations

import gc
import io
import pickle
import sys
from collections.abc import Sequence
from typing import Any

from cloudpickle.cloudpickle import _DYNAMIC_CLASS_TRACKER_BY_ID

from .._transport.lifecycle import Client
from .._work.by_value import rebuild
from .._work.job import WorkJob

# The modules that have been rebuilt for the present function.
_rebuilt: set[str] = set()
# A function and its module form a cycle, and the collector counts objects and not their bytes.
_MOST_UNCOLLECTED_BYTES, _uncollected_bytes = 64 << 20, 0


class _Unpickler(pickle.Unpickler):
    def __init__(self, parts: Sequence[bytes]) -> None:
        super().__init__(io.BytesIO(parts[0]))
        self._parts = parts

    def persistent_load(self, value: Any) -> object:
        if type(value) is not tuple:
            return value
        index, is_writable = value
        return bytearray(self._parts[index]) if is_writable else self._parts[index]


def workers_client() -> Client:
    """Return a copy, which a function may close."""
    client: Client = pickle.loads(pickle.dumps(WorkJob._client))
    return client


def function(parts: Sequence[bytes]) -> Any:
    """Each call gets new modules and classes, so that it sees no variable of another."""
    global _uncollected_bytes
    while _rebuilt:
        sys.modules.pop(_rebuilt.pop(), None)
    _DYNAMIC_CLASS_TRACKER_BY_ID.clear()
    if _uncollected_bytes > _MOST_UNCOLLECTED_BYTES:
        gc.collect()
        _uncollected_bytes = 0
    _uncollected_bytes += sum(map(len, parts))
    unpickler = _Unpickler(parts)
    return _rebuild(unpickler, unpickler.load())


def arguments(parts: Sequence[bytes]) -> tuple[tuple[object, ...], dict[str, object]]:
    unpickler = _Unpickler(parts)
    first = unpickler.load()
    args, keys = (first, {}) if type(first) is tuple else _rebuild(unpickler, first)
    return args, keys


def _rebuild(unpickler: _Unpickler, modules: list[dict[str, Any]]) -> Any:
    for facts in modules:
        if (name := facts["__name__"]) not in _rebuilt:
            _rebuilt.add(name)
            sys.modules[name] = rebuild.empty_module(facts, [])
    value = unpickler.load()
    while unpickler.load():
        pass
    rebuild.complete(*unpickler.load())
    return value
