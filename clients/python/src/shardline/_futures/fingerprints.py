"""Tells whether a few of many objects have changed, at a cost that only those few decide."""

from __future__ import annotations

import gc
import hashlib
import pickle
from collections.abc import Iterable
from types import FunctionType, ModuleType, SimpleNamespace


class Fingerprints:
    def __init__(self, objects: dict[int, object]) -> None:
        """Note the present state of these objects, whose keys are their IDs."""
        self._objects = objects
        self._before = {key: _fingerprint(each, objects) for key, each in objects.items()}

    def have_changed(self, keys: Iterable[int]) -> bool:
        """Look at these objects and all that they hold. One that cannot be read has changed."""
        seen = set(keys)
        unread = list(seen)
        while unread:
            digest, held = _fingerprint(self._objects[key := unread.pop()], self._objects)
            if digest is None or digest != self._before[key][0]:
                return True
            new = [each for each in held if each in self._objects and each not in seen]
            seen.update(new)
            unread += new
        return False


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
    if isinstance(value, type):
        # Descriptors and Python's own attributes cannot be pickled.
        value = (
            value.__bases__,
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
