"""Pickles a call, with the program's own functions, classes and variables as they are now."""

from __future__ import annotations

import hashlib
import io
import pickle
import sys
from functools import lru_cache
from types import BuiltinFunctionType, FunctionType, ModuleType
from typing import Any, NamedTuple

from .._transport.lifecycle import Client
from .._work.by_value import pickler, unsent
from .._work.by_value.modules import Modules, Namespace
from .._work.by_value.objects import Reduced
from ..errors import Invalid
from . import unpacking
from .tuples import INLINE_BYTES


class Large(NamedTuple):
    """A part that is too large for a tuple."""

    data: bytes | memoryview
    hash: bytes


Packed = list[bytes | Large]
"""A pickle, and then its large buffers, which other calls may share."""

_PLAIN = frozenset({type(None), bool, int, float, complex, str, bytes})


class _Pickler(pickler.Pickler):
    def __init__(self, client: Client) -> None:
        self._file = io.BytesIO()
        super().__init__(self._file, _survey(len(sys.modules)), {})
        self._client = client
        self._buffers: list[bytes | memoryview] = []
        # All that the copy depends on, unless something in it can change in place.
        self.variables: list[pickler.Variable | pickler.Enclosed] = []
        self.is_constant = True

    def packed(self) -> Packed:
        while later := self.take_later():
            self.dump(later)
        self.dump(None)
        self.dump((self.libraries() if self.names else [], self.sources, self.finalized))
        return [
            Large(each, hashlib.sha256(each).digest()) if len(each) > INLINE_BYTES else bytes(each)
            for each in (self._file.getvalue(), *self._buffers)
        ]

    def persistent_id(self, value: Any) -> Any:
        kind = type(value)
        if kind is bytes or kind is pickle.PickleBuffer:
            buffer = value if kind is bytes else value.raw()
            if len(buffer) > INLINE_BYTES:
                self._buffers.append(buffer)
                return len(self._buffers), kind is not bytes and not buffer.readonly
        return super().persistent_id(value)

    def reducer_override(self, value: Any) -> Any:
        kind = type(value)
        if kind is pickler.Variable or kind is pickler.Enclosed:
            self.variables.append(value)
            self.is_constant &= self.cannot_change(value.value)
        elif issubclass(kind, Client):  # Its token must not be stored.
            if value.cluster != self._client.cluster:
                return self.reduce_unsendable(value, "is a connection to another cluster")
            return unpacking.workers_client, ()
        return super().reducer_override(value)

    def reduce_special(self, value: object) -> Reduced | None:
        """An argument is the call's own, so it may be a random generator."""
        is_own_generator = not self.is_in_variable and self.objects.is_random(value)
        return None if is_own_generator else super().reduce_special(value)

    def reduce_unsendable(self, value: object, trouble: str) -> Reduced:
        trouble = trouble.replace(unsent.REMEDY, "make it in the function").partition(", or with")[
            0
        ]
        if not self.is_in_variable:
            raise Invalid(f"the call holds something that {trouble}")
        return super().reduce_unsendable(value, trouble)

    def cannot_change(self, value: Any) -> bool:
        """The variables of a function or a module are looked at by themselves."""
        kind = type(value)
        if kind is tuple or kind is frozenset:
            return all(map(self.cannot_change, value))
        if kind is FunctionType:
            is_plain = not (value.__dict__ or value.__kwdefaults__)
            is_own = value.__module__ in self.modules.own
            return not is_own or (is_plain and self.cannot_change(value.__defaults__))
        if kind is BuiltinFunctionType:
            return self.cannot_change(value.__self__)
        if issubclass(kind, type):
            return value.__module__ not in self.modules.own
        return kind in _PLAIN or kind is ModuleType


class _Known(NamedTuple):
    function: object
    variables: list[pickler.Variable | pickler.Enclosed]
    undefined: list[tuple[Namespace, str]]
    packed: Packed

    def is_current(self) -> bool:
        return all(each.is_current() for each in self.variables) and not any(
            name in namespace for namespace, name in self.undefined
        )


@lru_cache(maxsize=1)
def _survey(_loaded: int) -> Modules:
    return Modules((), copies_only_main=False)


class Packer:
    """It is safe to share among threads."""

    def __init__(self, client: Client) -> None:
        self._client = client
        self._last = _Known(self, [], [], [])

    def function(self, function: object) -> Packed:
        """Return the very list that the last call did, if nothing in it can have changed."""
        last = self._last
        if last.function is function and last.is_current():
            return last.packed
        dumper = _Pickler(self._client)
        with pickler.copying():
            dumper.dump_modules()
            dumper.dump(function)
            packed = dumper.packed()
        if dumper.is_constant and dumper.cannot_change(function):
            self._last = _Known(function, dumper.variables, dumper.undefined, packed)
        return packed

    def arguments(self, args: tuple[object, ...], keys: dict[str, object]) -> Packed:
        if not keys and _PLAIN.issuperset(map(type, args)):
            plain = pickle.dumps(args, pickle.HIGHEST_PROTOCOL)
            if len(plain) <= INLINE_BYTES:
                return [plain]
        dumper = _Pickler(self._client)
        with pickler.copying():
            dumper.dump_modules()
            dumper.dump((args, keys))
            return dumper.packed()
