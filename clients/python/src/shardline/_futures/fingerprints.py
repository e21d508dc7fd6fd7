"""Tells whether a few of many objects have changed, at a cost that only those few decide."""

from __future__ import annotations

import enum
import gc
import hashlib
import pickle
import sys
from collections.abc import Iterable
from functools import lru_cache
from types import FunctionType, ModuleType, SimpleNamespace

from .._work.by_value.bytecode import uses_of
from .._work.by_value.pickler import Variable

_uses_of = lru_cache(maxsize=4096)(uses_of)


class Fingerprints:
    def __init__(self, objects: dict[int, object], variables: dict[tuple[int, str], int]) -> None:
        """Note the present state of these objects, whose keys are their IDs."""
        self._objects, self._variables = objects, variables
        self._before = {key: _fingerprint(each, objects) for key, each in objects.items()}

    def have_changed(self, keys: Iterable[int]) -> bool:
        """Look at these objects and all that they hold. One that cannot be read has changed."""
        seen = set(keys)
        unread = list(seen)
        while unread:
            digest, held = _fingerprint(self._objects[key := unread.pop()], self._objects)
            if digest is None or digest != self._before[key][0]:
                return True
            reached = {*held, *self._named_by(self._objects[key])}
            new = [each for each in reached if each in self._objects and each not in seen]
            seen.update(new)
            unread += new
        return False

    def _named_by(self, value: object) -> list[int]:
        """Return the keys of a class's methods, a module's variables, or what a function uses."""
        if isinstance(value, type):
            parts = [each for each in vars(value).values() if hasattr(type(each), "__get__")]
            return list(map(id, parts + gc.get_referents(*parts)))
        if type(value) is ModuleType:
            return [self._variables.get((id(vars(value)), name), 0) for name in list(vars(value))]
        if type(value) is not FunctionType:
            return []
        uses = _uses_of(value.__code__)
        named = [self._variables.get((id(value.__globals__), name), 0) for name in uses.variables]
        return named + [id(sys.modules.get(name)) for name, _ in uses.imports]


class _Shallow(pickle.Pickler):
    """Writes only the IDs of code and of the other objects. `held` keeps those IDs in use."""

    whole: object
    others: dict[int, object]
    held: dict[int, object]

    def persistent_id(self, value: object) -> int | None:
        is_code = issubclass(type(value), (type, FunctionType, ModuleType))
        if value is self.whole or not (is_code or id(value) in self.others):
            return None
        self.held[id(value)] = value
        return id(value)


def _fingerprint(
    value: object, others: dict[int, object]
) -> tuple[bytes | None, dict[int, object]]:
    if type(value) is Variable:
        value = [value.namespace.get(value.name)]
    elif type(value) is ModuleType:
        value = list(vars(value))
    elif isinstance(value, type):
        members = value.__members__.values() if issubclass(value, enum.Enum) else ()
        # Descriptors and Python's own attributes cannot be pickled.
        value = (
            value.__bases__,
            [list(vars(each).items()) for each in members],
            {
                name: id(each)
                if name.startswith(("__", "_abc_")) or hasattr(type(each), "__get__")
                else each
                for name, each in vars(value).items()
            },
        )
    elif isinstance(value, FunctionType):
        enclosed = [gc.get_referents(cell) for cell in value.__closure__ or ()]
        value = enclosed, value.__defaults__, value.__kwdefaults__, list(vars(value).items())
    digest = hashlib.sha256()
    file = SimpleNamespace(write=lambda data: digest.update(pickle.PickleBuffer(data).raw()))
    dumper = _Shallow(file, pickle.HIGHEST_PROTOCOL)
    dumper.whole, dumper.others, dumper.held = value, others, {}
    try:
        dumper.dump(value)
    except Exception:
        return None, {}
    return digest.digest(), dumper.held
