"""Sums up a value in a few bytes, which are the same in two processes whose values are equal."""

from __future__ import annotations

import copyreg
import enum
import io
import marshal
import pickle
import sys
from collections.abc import Iterable
from contextlib import suppress
from hashlib import blake2b, sha256
from types import CodeType, FunctionType, MappingProxyType, MethodType, ModuleType
from typing import Any, NoReturn

from . import objects, sets
from .bytecode import uses_of
from .caches import entries_of
from .program import MAIN, Namespace, Place, detached, is_module, is_own, namespace_of
from .traps import Trap

SCALARS = frozenset({type(None), bool, int, float, complex, str, bytes})
MISSING: Any = type("Missing", (), {})()

_CONSTANTS = {
    *("datetime.date", "datetime.datetime", "datetime.time", "datetime.timedelta", "range"),
    *("decimal.Decimal", "fractions.Fraction", "re.Pattern", "uuid.UUID"),
    *("pathlib.PosixPath", "pathlib.PurePosixPath", "pathlib._local.PosixPath"),
    *("numpy.bool", "numpy.float32", "numpy.float64", "numpy.int32", "numpy.int64"),
}
# Python and its library fill these in a class as it is used.
_CLASS_CACHES = {"_abc_impl", "_value2member_map_", "_member_map_", "_hashable_values_"}


def is_constant(value: Any) -> bool:
    """Return whether value cannot change in place, and is made of nothing of the program's."""
    kind = type(value)
    if kind is tuple:
        return all(map(is_constant, value))
    if kind in SCALARS:
        return True
    return objects.name_of(kind) in _CONSTANTS and not namespace_of(getattr(value, "tzinfo", 0))


def changeable_entries(cached: Any) -> list[tuple[Any, Any, object]]:
    """Return a cache's results that the program may have changed, or may have drawn by chance.

    The function is taken to give the same constant for the same arguments in every process.
    """
    return [
        (args, keys, value)
        for args, keys, value in entries_of(cached)
        if is_constant((*args, *keys.values())) and not (is_constant(value) and (args or keys))
    ]


def value_at(place: Place) -> Any:
    value = detached.get(place[0]) or sys.modules.get(place[0])
    if type(value) is ModuleType and len(place) == 2:
        return vars(value).get(place[1], MISSING)
    for name in place[1:]:
        owner, owners = value, value.__mro__ if isinstance(value, type) else [value]
        value = next((n[name] for n in map(namespace_of, owners) if name in n), MISSING)
        if value is MISSING and _keeps_elsewhere(type(owner), name):
            with suppress(Exception):
                value = getattr(owner, name)
    return value


def _keeps_elsewhere(kind: type, name: str) -> bool:
    """Return whether assigning an attribute runs a library's code, as a property does."""
    found = next((vars(each)[name] for each in kind.__mro__ if name in vars(each)), None)
    runs_code = hasattr(type(found), "__set__") or objects.is_python(kind, "__setattr__")
    return runs_code and not is_programs(kind.__module__) and not issubclass(kind, Trap)


def is_programs(module: object) -> bool:
    if type(module) is not str:
        return False
    return module == MAIN or is_own(module, namespace_of(sys.modules.get(module)))


def place_of(value: Any) -> Place | None:
    """Return the variable that a function or a class is named after, if that still holds it."""
    module, name = getattr(value, "__module__", None), getattr(value, "__name__", None)
    if type(module) is str and namespace_of(sys.modules.get(module)).get(name) is value:
        return module, str(name)
    return None


class Digester:
    """A function, class or module inside a value counts by its name, if it has one.

    The methods that start with `meet` let a subclass follow what the value refers to.
    """

    def __init__(self) -> None:
        self.generators: list[object] = []
        # The objects that show too little of their state to be compared.
        self.unreadable: list[object] = []
        self._kinds = objects.kinds()
        # Each digest is kept with its object, so that no other takes that ID.
        self._seen: dict[int, tuple[object, object]] = {}

    def meet_name(self, value: Any, place: Place) -> None:
        pass

    def meet_code(self, code: CodeType, namespace: Namespace) -> None:
        pass

    def meet_object(self, value: Any) -> None:
        pass

    def of(self, value: Any, place: Place = ()) -> bytes:
        """place is the variable that holds the value, and is no stand-in for it."""
        self._seen, self._place = {}, place
        with objects.whole_molecules():
            return _hash(self._outline(value))

    def parts(self) -> dict[int, tuple[object, bytes]]:
        """Return each object inside the last value with its digest, by its ID."""
        return {key: (value, _hash(outline)) for key, (value, outline) in self._seen.items()}

    def _outline(self, value: Any) -> object:
        kind = type(value)
        if kind in SCALARS:
            return value
        if id(value) not in self._seen:
            self._seen[id(value)] = value, ["a cycle"]
            self._seen[id(value)] = value, [_hash((kind.__name__, self._parts(value, kind)))]
        return self._seen[id(value)][1]

    def _all(self, values: Iterable[object]) -> list[object]:
        values = list(values)
        return values if SCALARS.issuperset(map(type, values)) else list(map(self._outline, values))

    def _parts(self, value: Any, kind: type) -> object:
        if is_module(value):
            self.meet_name(value, (name := namespace_of(value).get("__name__", ""),))
            return name
        if callable(value) and (place := objects.library_name(value)):
            self.meet_name(value, place)
            return place
        if kind in (FunctionType, objects.CACHE) or issubclass(kind, type):
            return self._definition(value, kind)
        self.meet_object(value)
        if kind in (tuple, list):
            return self._all(value)
        if kind in (dict, MappingProxyType):
            return self._all(value), self._all(value.values())
        if kind in (set, frozenset):
            return sorted(map(_hash, self._all(sets.members_of(value))))
        if kind in (bytearray, pickle.PickleBuffer):
            return sha256(value if kind is bytearray else value.raw()).digest()
        if kind is CodeType:
            return uses_of(value).digest
        if kind is MethodType:
            return self._all([value.__func__, value.__self__])
        if kind in (classmethod, staticmethod):
            return self._outline(value.__func__)
        if issubclass(kind, property):
            return self._all([value.fget, value.fset, value.fdel])
        return self._object(value, kind)

    def _definition(self, value: Any, kind: type) -> object:
        place = place_of(value)
        if place and (place != self._place or not is_programs(place[0])):
            self.meet_name(value, place)
            return place
        if kind is objects.CACHE:
            self.meet_object(value)
            # A child fills a cache that is a variable by itself, and then compares the results.
            is_variable = self._place and value_at(self._place) is value
            return self._all([value.__wrapped__, [] if is_variable else changeable_entries(value)])
        if kind is not FunctionType:
            if not is_programs(value.__module__):
                return objects.name_of(value)
            self.meet_object(value)
            attributes = {
                name: getattr(each, "programs_own", each) if name == "__del__" else each
                for name, each in vars(value).items()
                if name not in _CLASS_CACHES and (name[:2] != "__" or callable(each))
                if not name.startswith("__annotate")
            }
            members = dict(value.__members__) if issubclass(value, enum.Enum) else None
            return self._all([kind, value.__bases__, attributes, members])
        self.meet_code(value.__code__, value.__globals__)
        cells = [contents(each) for each in value.__closure__ or ()]
        attributes = vars(value)
        if "__wrapped__" in attributes and not _is_programs_function(value):
            # The rest of a library's wrapper is its machinery, which may hold caches.
            cells = list(filter(_is_programs_function, cells))
            attributes = {
                k: v for k, v in attributes.items() if k == "__wrapped__" or not callable(v)
            }
        facts = value.__code__, value.__defaults__, value.__kwdefaults__, attributes, cells
        self.meet_object(value)
        return self._all(facts)

    def _object(self, value: Any, kind: type) -> object:
        module, kinds = str(kind.__module__), self._kinds
        if kinds.is_generator(value):
            self.generators.append(value)
            return self._outline(kind)
        if module in ("shardline.blocking", "shardline.aio") and kind.__name__ == "Space":
            return value.name, value._client.cluster
        if issubclass(kind, enum.Enum):
            return self._all([kind, {k: v for k, v in vars(value).items() if k[:2] != "__"}])
        if objects.is_logged_to(value):
            return "a logger writes to it"
        if module == "logging" or value is MISSING or issubclass(kind, kinds.mocks):
            return None
        if issubclass(kind, kinds.molecules):  # RDKit stores what it computes in a molecule.
            wanted = sys.modules["rdkit.Chem"].PropertyPickleOptions
            flags = wanted.AllProps & ~wanted.ComputedProps | wanted.CoordsAsDouble
            return value.ToBinary(flags), self._outline(vars(value))
        try:
            reduced = _reduce(value, kind)
        except Exception:
            self.unreadable.append(value)
            return self._outline(kind), self._all(_visible_state(value, kind))
        if isinstance(reduced, str):
            self.meet_name(value, (module,))
            return reduced
        if issubclass(kind, (set, frozenset)):
            reduced = kind, set(value), reduced[2:]
        return self._all([*reduced[:3], *(each and list(each) for each in reduced[3:5])])


class LocalDigester(Digester):
    """Spares the sorting of sets, so its digests can only be compared within one process."""

    def _parts(self, value: Any, kind: type) -> object:
        return self._all(value) if kind in (set, frozenset) else super()._parts(value, kind)


class QuickDigester(LocalDigester):
    """Pickles a table of plain values in one go, and so does not list what is inside it."""

    def _parts(self, value: Any, kind: type) -> object:
        if kind in (dict, list, set) and len(value) > 1:
            with suppress(pickle.PicklingError, RecursionError):
                _PlainPickler(file := io.BytesIO(), pickle.HIGHEST_PROTOCOL).dump(value)
                return sha256(file.getbuffer()).digest()
        return super()._parts(value, kind)


class _PlainPickler(pickle.Pickler):
    def reducer_override(self, value: object) -> NoReturn:
        raise pickle.PicklingError


def _is_programs_function(value: Any) -> bool:
    return type(value) is FunctionType and is_programs(value.__globals__.get("__name__"))


def contents(cell: Any) -> Any:
    try:
        return cell.cell_contents
    except ValueError:
        return MISSING


def _hash(outline: Any) -> bytes:
    # Later versions of this format show which objects are identical.
    return blake2b(marshal.dumps(outline, 2), digest_size=16).digest()


def _reduce(value: Any, kind: type) -> Any:
    if id(value) not in objects.kinds().per_process:
        objects.kinds().check(value)
    if issubclass(kind, objects.kinds().arrays) and (mapped := objects.reduce_mapped(value)):
        return mapped
    if kind in copyreg.dispatch_table:
        return copyreg.dispatch_table[kind](value)
    return objects.reduce(value) or value.__reduce_ex__(pickle.HIGHEST_PROTOCOL)


def _visible_state(value: Any, kind: type) -> list[object]:
    """Return the settings that a native object shows, and how far it has been read."""
    found: list[object] = []
    if issubclass(kind, io.IOBase):
        with suppress(OSError, ValueError):
            found += value.closed, value.readable() and value.tell()
        return found
    for name, each in sorted(vars(kind).items()):
        if isinstance(each, property) and type(each.fget) is not FunctionType and each.fset:
            with suppress(Exception):
                found += filter(is_constant, [getattr(value, name)])
    return found
