"""Pickles a call, with the program's own functions, classes and variables as they are now.

The arguments continue the function's pickle, so that what both refer to stays one object. They are
a part of their own, so that a function which many calls share is stored once.
"""

from __future__ import annotations

import hashlib
import io
import marshal
import operator
import os
import pickle
import re
import sys
import threading
from collections.abc import Container
from functools import cached_property
from itertools import repeat
from types import BuiltinFunctionType, CodeType, FunctionType, ModuleType
from typing import Any, NamedTuple

from .._libraries import if_imported
from .._transport.lifecycle import Client
from .._work.by_value import pickler, rebuild
from .._work.by_value.modules import Modules, Namespace
from .._work.by_value.objects import Reduced, Unsendable
from .._work.by_value.settings import Setting
from . import caller, generators, refusals, resets, unpacking
from .fingerprints import Fingerprints
from .program import Program
from .tuples import INLINE_BYTES


class Large(NamedTuple):
    """A part that is too large for a tuple."""

    data: bytes | memoryview
    hash: bytes


Packed = list[bytes | Large]
"""A pickle, and then its large buffers, which other calls may share. A function's has a header."""

_PLAIN = frozenset({type(None), bool, int, float, complex, str, bytes})
_VIEWS: tuple[type, ...] = type({}.values()), type({}.items())
_COLLECTIONS = list, tuple, range, set, dict, repeat, *_VIEWS
_FUNCTION_FACTS = (
    *("__code__", "__defaults__", "__kwdefaults__", "__dict__"),
    *("__name__", "__qualname__", "__doc__"),
)
_TOKEN = "has the client's token, which is never stored; use a space, which gets the worker's"
_MANAGED = "belongs to a multiprocessing.Manager, which a worker cannot reach; use the space"
_WRITABLE_MAP = (
    "is a writable numpy.memmap, which a call can neither share nor see as it is now; open it with "
    'mode="r", copy it with numpy.array, or open it in the function'
)


class _Pickler(pickler.Pickler):
    def __init__(self, client: Client, modules: Modules, shared: dict[int, object]) -> None:
        self._file = io.BytesIO()
        super().__init__(self._file, modules, shared)
        self._client, self._token = client, client.target.token
        self._buffers: list[bytes | memoryview] = []
        # All that the copy depends on, unless something in it can change in place.
        self.is_constant = True
        self._items: list[pickler.Variable] = []
        self._attributes: list[tuple[object, str, object]] = []
        self._keys: dict[int, tuple[Namespace, list[str]]] = {}
        # The IDs of what the function's copy holds and the program could change since.
        self._functions_own: Container[int] = ()
        self._functions_variables: dict[tuple[int, str], int] = {}
        self.shared_with_function: set[int] = set()
        # The random generators that were copied, by their IDs.
        self.generators: dict[int, object] = {}

    @cached_property
    def changeable(self) -> dict[int, object]:
        """The copied objects that can change in place, by their IDs."""
        fixed = CodeType, getattr(sys.modules.get("numpy"), "dtype", CodeType)
        copied = [value for _, value in self.memo.copy().values()]
        copied += [value for value, _ in self._recipes.values()]
        return {
            id(value): value
            for value in copied
            if not (cannot_change(value) or issubclass(type(value), fixed))
            or (issubclass(type(value), (type, FunctionType)) and self._is_own(value))
            or (type(value) is ModuleType and value.__name__ in self.modules.own)
        }

    @cached_property
    def variables(self) -> dict[tuple[int, str], int]:
        """The key of each variable among those, by the ID of its namespace and its name."""
        found = self.changeable.items()
        return {(id(v.namespace), v.name): key for key, v in found if type(v) is pickler.Variable}

    def dump_arguments(self, first: _Pickler, arguments: object) -> None:
        self.follow(first)
        self.is_constant, self._functions_own = False, first.changeable
        self._functions_variables = first.variables
        self.dump(arguments)
        self._functions_own, self._functions_variables = (), {}

    def packed(self, carried: list[Setting]) -> Packed:
        self.finish(carried)
        with self._file:
            parts = self._file.getvalue(), *self._buffers
        return list(map(_part, parts))

    def is_current(self) -> bool:
        """Return whether a new copy would be the same."""
        try:
            return (
                self.is_constant
                and all(list(namespace) == keys for namespace, keys in self._keys.values())
                and all(namespace[name] is value for namespace, name, value in self._items)
                and all(getattr(owner, name) is value for owner, name, value in self._attributes)
            )
        except (KeyError, ValueError):  # A variable or a cell has been emptied.
            return False

    def has_token(self, value: Any) -> bool:
        if not self._token:
            return False
        if type(value) in (bytes, bytearray, memoryview):
            return re.search(re.escape(self._token.encode()), value) is not None
        return type(value) is str and self._token in value

    def lines_of(self, code: CodeType, last: int) -> dict[int, str]:
        lines = super().lines_of(code, last)
        return {number: line for number, line in lines.items() if not self.has_token(line)}

    def persistent_id(self, value: Any) -> Any:
        kind = type(value)
        if kind in (str, bytes, bytearray) and self.has_token(value):
            return pickler.Recipe(self.reduce_unsendable(value, _TOKEN))
        if kind is str:
            return None
        if id(value) in self._functions_own:
            self.shared_with_function.add(id(value))
        if kind is bytes or kind is pickle.PickleBuffer:
            buffer = value if kind is bytes else value.raw()
            if kind is not bytes and self.has_token(buffer):  # An array would take no placeholder.
                raise refusals.error(f"the call holds something that {_TOKEN}")
            if len(buffer) > INLINE_BYTES:
                self._buffers.append(buffer)
                return len(self._buffers), kind is not bytes and not buffer.readonly
        elif kind not in _PLAIN and self.objects.is_random(value) and self.is_in_variable:
            # Pickle must not remember the placeholder, since this may be an argument too.
            return pickler.Recipe(self.reducer_override(value))
        return super().persistent_id(value)

    def reducer_override(self, value: Any) -> Any:
        kind = type(value)
        if issubclass(kind, Client):  # Its token must not be stored.
            if value.cluster != self._client.cluster:
                return self.reduce_unsendable(value, "is a connection to another cluster")
            return unpacking.workers_client, ()
        place = (id(value.namespace), value.name) if kind is pickler.Variable else None
        if place in self._functions_variables:
            self.shared_with_function.add(self._functions_variables[place])
        reduced = super().reducer_override(value)
        if self.is_constant and reduced is not NotImplemented:
            self._note_copy(value)
        return reduced

    def copy_function(self, function: FunctionType) -> Reduced:
        if self.has_token(marshal.dumps(function.__code__)):
            return self.reduce_unsendable(function, _TOKEN)
        return super().copy_function(function)

    def _note_copy(self, value: Any) -> None:
        kind, namespaces = type(value), []
        if kind is pickler.Variable:
            self._items.append(value)
            self.is_constant = cannot_change(value.value)
        elif kind is pickler.Enclosed:
            self._attributes.append((value.cell, "cell_contents", value.value))
            self.is_constant = cannot_change(value.value)
        elif kind is FunctionType:
            self._attributes += [(value, name, getattr(value, name)) for name in _FUNCTION_FACTS]
            namespaces = [value.__globals__, vars(value)]
            is_plain = not (vars(value) or value.__kwdefaults__)
            self.is_constant = is_plain and cannot_change(value.__defaults__)
        elif issubclass(kind, ModuleType) and value.__name__ not in self.modules.libraries:
            namespaces = [vars(value)]
        elif issubclass(kind, type):
            self.is_constant = value.__module__ == "builtins"
        self._keys.update({id(each): (each, list(each)) for each in namespaces})

    def reduce_special(self, value: Any) -> Reduced | None:
        """An argument is the call's own, so it may be a random generator."""
        if not self.is_in_variable and self.objects.is_random(value):
            self.generators[id(value)] = value
            return None
        if (
            not self.is_in_variable
            and resets.is_bound(value)
            and self.objects.is_random(value.__self__)
        ):
            return generators.bound_reset, (value.__self__, value.__name__)
        managers = if_imported("multiprocessing.managers")
        if managers and issubclass(type(value), managers.BaseProxy):
            raise Unsendable(_MANAGED)
        reduced = super().reduce_special(value)
        if issubclass(type(value), threading.local) and (owner := caller.acted_for.get()):
            return owner.first_copy(value, reduced)
        if reduced is None or reduced[0] is not rebuild.mapped_array:
            return reduced
        path, mode, *_ = reduced[1]
        if mode != "r":
            trouble = Unsendable(_WRITABLE_MAP)
            trouble.is_native = True
            raise trouble
        return unpacking.same_mapped_array, (unpacking.version_of(os.stat(path)), *reduced[1])

    def reduce_unsendable(self, value: object, trouble: str) -> Reduced:
        if not self.is_in_variable and not self.is_finishing:
            raise refusals.error(f"the call holds something that {trouble}")
        return super().reduce_unsendable(value, trouble)


def cannot_change(value: Any) -> bool:
    """Functions, classes and modules are looked at by themselves, if they are copied."""
    kind = type(value)
    if kind is tuple or kind is frozenset:
        return all(map(cannot_change, value))
    if kind is BuiltinFunctionType:
        return cannot_change(value.__self__)
    return kind in _PLAIN or kind in (FunctionType, ModuleType) or issubclass(kind, type)


def is_lazy(iterable: object) -> bool:
    """Return whether a loop over it may run the program's code."""
    array = getattr(sys.modules.get("numpy"), "ndarray", list)
    return type(iterable) not in (*_COLLECTIONS, array)


def _part(data: bytes | memoryview) -> bytes | Large:
    return Large(data, hashlib.sha256(data).digest()) if len(data) > INLINE_BYTES else bytes(data)


class Copy:
    """A function and the program's settings, as they were at one moment."""

    def __init__(self, packer: Packer, program: Program, function: object) -> None:
        self._packer, self._client = packer, packer.client
        self._function = function
        self._copy_program(program)

    def _copy_program(self, program: Program) -> None:
        self._program, self._header = program, program.header()
        self._shared: dict[int, object] = {}
        self._copy_function()
        if self._must_share(self._first):
            self._copy_function()

    def _copy_function(self) -> None:
        first = _Pickler(self._client, self._program.modules, self._shared)
        first.is_constant = cannot_change(self._function)
        with pickler.copying():
            first.dump(self._function)
            self._first, self._parts = first, [_part(self._header[0]), *first.packed([])]
        self._fingerprints: Fingerprints | None = None

    def _is_stale(self, shared: set[int]) -> bool:
        """Return whether these objects may have changed since the function's copy got them."""
        if not shared or not self._fingerprints:
            return bool(shared)
        with pickler.copying():
            return self._fingerprints.have_changed(shared)

    def _must_share(self, dumper: _Pickler) -> bool:
        """Only after a copy is it known which views must bring their whole array along."""
        separated = dumper.objects.separated()
        self._shared = self._shared | separated
        return bool(separated)

    @property
    def is_constant(self) -> bool:
        return self._first.is_constant

    def is_current(self, program: Program, function: object) -> bool:
        return (
            function is self._function
            and program is self._program
            and self._first.is_current()
            and all(map(operator.is_, program.header(), self._header))
        )

    def call(
        self, args: tuple[object, ...], keys: dict[str, object], *, is_later: bool = False
    ) -> tuple[Packed, Packed]:
        """Return the parts of the function, and those of these arguments.

        is_later says that the program's code may have run since the function was copied.
        """
        with pickler.lock:
            program = self._packer.program() if is_later else self._program
            if program.modules.own.keys() != self._program.modules.own.keys():
                self._copy_program(program)
            elif program is not self._program:  # A library that is new has settings too.
                self._program, self._header = program, program.header()
                self._parts = [_part(self._header[0]), *self._parts[1:]]
            first, entangled = self._first, self._header[1]
            # joblib has a task's arguments inside its function.
            held = [] if caller.acted_for.get() else first.generators.values()
            if sent := list(map(generators.note_sent, held)):
                entangled = [*entangled, ("builtins", generators.watch, sent)]
            arguments = args, keys, self._program.next_seeds(self._packer.series)
            given = (*args, *keys.values())
            is_plain = _PLAIN.issuperset(map(type, given)) and not any(map(first.has_token, given))
            if is_plain and not entangled and not self._program.changes_for(first):
                plain = pickle.dumps(arguments, pickle.HIGHEST_PROTOCOL)
                if len(plain) <= INLINE_BYTES:
                    return self._parts, [b"", plain]
            is_new = False
            while True:
                dumper = _Pickler(self._client, self._program.modules, {})
                with pickler.copying():
                    dumper.dump_arguments(self._first, arguments)
                    packed = dumper.packed([*entangled, *self._program.changes_for(dumper)])
                shared = dumper.shared_with_function if is_later else set()
                if not self._must_share(dumper) and (is_new or not self._is_stale(shared)):
                    if is_new and shared:
                        with pickler.copying():
                            self._fingerprints = Fingerprints(
                                self._first.changeable, self._first.variables
                            )
                    return self._parts, packed
                self._copy_function()
                is_new = True


class Packer:
    """It is safe to share among threads."""

    _program: Program | None = None

    def __init__(self, client: Client) -> None:
        self.client = client
        self._last: Copy | None = None
        # The executor's name, and how many calls other runs of the program have left under it.
        self.series = "", 0

    def program(self) -> Program:
        if Packer._program is None or not Packer._program.is_current():
            Packer._program = Program()
        return Packer._program

    def function(self, function: object) -> Copy:
        """Return the last call's copy, if nothing in it can have changed."""
        with pickler.lock:
            program = self.program()
            if self._last and self._last.is_current(program, function):
                return self._last
            copy = Copy(self, program, function)
            self._last = copy if copy.is_constant else None
            return copy
