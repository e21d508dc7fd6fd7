"""One try at pickling a parcel's value, with the variables that its code reaches."""

from __future__ import annotations

import enum
import functools
import io
import linecache
import marshal
import pickle
import sys
import typing
from collections.abc import Callable
from types import CellType, CodeType, FunctionType, MethodType, ModuleType
from typing import TYPE_CHECKING, Any

import cloudpickle
from cloudpickle.cloudpickle import _decompose_typevar, _dynamic_class_reduce, _make_typevar

from ..._transport.lifecycle import Client
from ...errors import Invalid
from . import definitions, log_hooks, objects, program, receiver, sets, tensors
from .bytecode import uses_of
from .caches import entries_of
from .digests import (
    SCALARS,
    changeable_entries,
    is_programs,
    place_of,
    value_at,
)
from .objects import Reduced, Unsendable
from .program import MAIN, Place, is_module, name_of, namespace_of
from .reach import IN_SETUP, Reach, cannot_change

if TYPE_CHECKING:
    from .parcel import Parcel

LARGE_BYTES = 32 << 10
"""Bytes and arrays that are larger become parts of their own."""

_HOOKS = "__hash__", "__setstate__", "__new__"
# These run as a class is created. What they have done to the program is copied, and not repeated.
_CREATION_HOOKS = "__prepare__", "__new__", "__init__"
# Their functions rebuild what is pickled, and use nothing of the program's.
_HELPERS = {each.__name__ for each in (log_hooks, receiver, sets, tensors, cloudpickle.cloudpickle)}
_HEAP_TYPE = 1 << 9
# An enum makes these itself as its members are added.
_OF_ENUM = {"_hashable_values_", "_unhashable_values_", "_unhashable_values_map_", "_new_member_"}
HAS_TOKEN = "has the client's token, which is never stored; use a space, which gets the worker's"
_CONSTRUCTORS = "__init__", "__new__", "__post_init__"


class _Step:
    """Is pickled as whatever a function returns when the pickler gets here."""

    def __init__(self, reduce: Callable[..., Reduced], *arguments: object) -> None:
        self.reduce = functools.partial(reduce, *arguments)


class _NewNamespace(Exception):
    """The program has one more namespace than was known, so pickling starts again."""


def _detach(namespace: program.Namespace, file: str) -> None:
    if program.detach(namespace, file):
        raise _NewNamespace


def _has_programs_variables(function: Any) -> bool:
    """Code that a library has generated needs only the variables that it reads."""
    code = function.__code__
    return bool(uses_of(code).assigned) or program.is_own(MAIN, {"__file__": code.co_filename})


def _call(function: Callable[..., object], *arguments: object) -> _Step:
    return _Step(lambda: (function, arguments))


class Pickler(cloudpickle.Pickler):  # type: ignore[misc]
    """A function's global variables are set in the child's own module, as statements would."""

    def __init__(self, parcel: Parcel) -> None:
        self._file = io.BytesIO()
        super().__init__(self._file)
        self._parcel, self._options, after = parcel, parcel.options, parcel.after
        self._program, self._kinds = self._options.find_program(), objects.kinds()
        self.reach: Reach
        if after:
            self.reach = after.reach.continued(parcel.uncopied)
            self.reach.program = self._program
        else:
            self.reach = Reach(self._program, parcel.uncopied)
        self.reach.uses_libraries = self._options.uses_libraries
        self.reach.is_setup = self._options.is_setup
        self.reach.has_setup |= self._options.is_setup and parcel.value is not None
        if not self._options.are_arguments:
            self.reach.listed = set()
        self._token = self._options.client.target.token if self._options.client else ""
        self._held = after.held if after else {}
        # What it uses of earlier parcels, and the program could have changed since.
        self.borrowed: list[object] = []
        self._buffers: list[bytes | memoryview] = []
        self.lines: dict[str, dict[int, str]] = {}
        self.cells: dict[int, tuple[CellType, CellType]] = {}
        # The steps that stand for sets and for NaN, which pickle would otherwise handle by itself.
        self.stand_ins: dict[int, tuple[object, _Step | None]] = {}
        self._names_by_id: dict[str, dict[int, str]] = {}
        # The code that takes a copied set's type for its base.
        self.retyped: set[CodeType] = set()
        if after:
            self.retyped |= after.pickler.retyped
            self.cells |= after.pickler.cells
            self.stand_ins |= after.pickler.stand_ins
        self.views: dict[int, list[Any]] = (
            {key: list(each) for key, each in after.pickler.views.items()} if after else {}
        )
        self._storages: dict[object, Any] = dict(after.pickler._storages) if after else {}
        self._done: set[Place] = set()
        self._earlier = self.reach.places.copy()
        # The variables that are being pickled, the innermost last. A closure's have no module.
        self._inside: list[Place] = []
        # The classes that are being pickled, each with the variables that its methods use.
        self._unfinished: list[tuple[type, list[Place]]] = []
        # The steps that give caches their results for objects, which must be whole to be hashed.
        self._fills: list[_Step] = []
        # What weak collections hold, which must stay alive, and the steps that come last.
        self._last: list[object] = []
        self._hooks = log_hooks.by_parts(self._options.known or {})

    def parts(self) -> list[bytes | memoryview]:
        return [self._file.getvalue(), *self._buffers]

    def succeeds(self) -> bool:
        """Return False after noting in the parcel what another try must do otherwise."""
        parcel, reach = self._parcel, self.reach
        if not cannot_change(parcel.value):
            reach.facts = None
        if self._options.is_setup and type(parcel.value) is str:
            reach.reach_import(parcel.value.partition(":")[0])
        try:
            self.dump((parcel.value, _Step(self._rest)))
        except _NewNamespace:
            return False
        except Exception as error:
            if not self._leave_out(refusal := self._refusal(error)):
                raise refusal from None
            return False
        memo = self.memo.copy() if reach.compared or reach.inside else {}
        known = len(parcel.compared), len(parcel.shared)
        parcel.compared |= {key: place for key, place in reach.compared.items() if key in memo}
        addresses = {each._untyped_storage.data_ptr() for each in self._storages.values()}
        for key, views in self.views.items():
            whole = objects.root(views[0])
            if objects.overlap(views) or (addresses and whole.ctypes.data in addresses):
                parcel.shared[key] = whole
        if known != (len(parcel.compared), len(parcel.shared)):
            return False
        if any(type(reach.inside[key]) is object for key in reach.inside.keys() & memo.keys()):
            raise Invalid(
                "a copy of a plain object() would not be the one that the function compares it "
                "with, in setup= too; use an enum"
            )
        self._check_identities()
        return True

    def _check_identities(self) -> None:
        """Refuse code that can tell a copy from the original."""
        reach = self.reach
        compared = {
            n for c, _ in reach.codes if c not in self.retyped for n in uses_of(c).identities
        }
        marshals = "marshal" in reach.names and reach.names & {"dump", "dumps"}
        for value, step in self.stand_ins.values():
            if step and type(value).__name__ in compared - {"float"}:
                raise Invalid("the copy of a set is a subclass, in setup= too; use isinstance")
            if step and type(value) in sets.KINDS and marshals:
                raise Invalid("the copy of a set is a subclass, in setup= too; use pickle")
        held = self.memo.copy() if "id" in reach.names else {}
        for _, table in held.values():
            if type(table) is dict and any(type(key) is int and key in held for key in table):
                raise Invalid(f"a dict's keys are IDs, which copies lack; make it {IN_SETUP}")

    def _leave_out(self, refusal: Invalid) -> bool:
        """A guess or a library's variable need not be pickled, nor one that `setup` may make."""
        reach, uncopied = self.reach, self._parcel.uncopied
        is_sure = reach.guessed.isdisjoint(self._inside)
        names_of_setup = reach.names if reach.is_setup else reach.names_of_setup
        for place in reversed(self._inside):
            is_patch = place[0] not in ("", "builtins", *self._program.own)
            may_be_made = reach.has_setup and place[0] in self._program.own
            may_be_made &= is_sure or place[1] in names_of_setup
            if place not in uncopied and (is_patch or may_be_made or place in reach.guessed):
                uncopied[place] = str(refusal)
                return True
        return False

    def _refusal(self, error: Exception) -> Invalid:
        if isinstance(error, Invalid):
            return error
        trouble = error if isinstance(error, Unsendable) else f"cannot be copied ({error})"
        return Invalid(f"{self._subject()} {trouble}; make it {IN_SETUP}")

    def _subject(self) -> str:
        if self._inside:
            return repr(name_of(self._inside[-1]))
        return "an argument" if self._options.are_arguments else "the function"

    def _rest(self) -> Reduced:
        """Pickle the variables that have been reached otherwise, until nothing new is reached."""
        self.reach.follow()
        left = [place for place in self.reach.copied if place not in self._done]
        if left:
            return receiver.last, (*self._variables(left), _Step(self._rest))
        if self._fills:
            fills, self._fills = self._fills, []
            return receiver.last, (*fills, _Step(self._rest))
        last, self._last = self._last, []
        return receiver.last, (last and [*last, _Step(self._rest)],)

    def _variables(self, places: list[Place]) -> list[_Step]:
        """Definitions come first, since objects may run them as they are rebuilt."""
        places = sorted(places, key=lambda place: not cannot_change(value_at(place)))
        return [_Step(self._variable, place) for place in places]

    def _variable(self, place: Place) -> Reduced:
        if place in self._earlier:
            self.borrowed.append(value_at(place))
        if place in self._done or place in self._earlier or not self.reach.is_copied(place):
            return receiver.first, (None,)
        self._inside.append(place)
        value = value_at(place)
        if origin := self.reach.origin_of(place):
            self.reach.meet_name(value, origin)
            value = _call(receiver.imported, origin)
        return receiver.assign, (place, value, _Step(self._leave))

    def _leave(self) -> Reduced:
        self._done.add(self._inside.pop())
        return receiver.first, (None,)

    def _enclosed(self, name: str, cell: CellType) -> Reduced:
        self._inside.append(("", name))
        return receiver.first, (cell, _Step(self._leave))

    def persistent_id(self, value: Any) -> object:
        kind = type(value)
        if kind is str:
            if self._token and self._token in value:
                raise Invalid(f"{self._subject()} {HAS_TOKEN}")
            return None
        if kind is float:  # Pickle would lose which NaN or infinity this is.
            return None if value - value == 0 else self._stand_in(value)
        if kind in SCALARS and (kind is not bytes or len(value) <= LARGE_BYTES):
            return None
        if (key := id(value)) in self._hooks:
            self.reach.facts = None
            self._last += (_call(log_hooks.put, *hook) for hook, _ in self._hooks.pop(key))
        if found := self._held.get(key):
            if kind is not _Step and (not cannot_change(value) or self._is_own(value)):
                self.borrowed.append(value)
            return "held", *found
        if place := self._parcel.compared.get(key):
            self.reach.variable(place)
            self.borrowed.append(value)
            return "variable", *place
        if kind is bytes or kind is pickle.PickleBuffer:
            buffer = value if kind is bytes else value.raw()
            if len(buffer) > LARGE_BYTES:
                self._buffers.append(buffer)
                is_writable = kind is not bytes and not buffer.readonly
                return "buffer", len(self._buffers) - 1, is_writable
        elif kind is dict and (name := self._program.names.get(key)):
            self.reach.meet_namespace(name)
            return "same", _call(receiver.namespace, name)
        elif kind is dict and type(next(iter(value), None)).__flags__ & _HEAP_TYPE:
            hashed_anew = set(list(value))  # noqa: C414
            if len(hashed_anew) < len(value):
                raise Unsendable("has keys that have become equal, which a copy would merge")
        return self._stand_in(value) if kind in sets.KINDS else None

    def _stand_in(self, value: Any) -> object:
        if id(value) not in self.stand_ins:
            step = None
            if type(value) is float:
                place = objects.library_name(value)
                step = _call(receiver.imported, place) if place else _call(float, repr(value))
            elif sets.has_own_order(value):
                step = _Step(sets.reduce, value, self._holder(value))
            self.stand_ins[id(value)] = value, step
        step = self.stand_ins[id(value)][1]
        if id(step) in self._held and step:
            self.borrowed.append(value)
        return step and ("same", step)

    def _holder(self, value: object) -> str:
        """Name a set by a variable of its own if it has one. An argument has no holder."""
        if not self._inside:
            return "" if self._options.are_arguments else self._subject()
        module = self._inside[-1][0]
        if module not in self._names_by_id:
            variables = self._program.own.get(module, {}).copy()
            self._names_by_id[module] = {id(v): k for k, v in reversed(variables.items())}
        name = self._names_by_id[module].get(id(value))
        return repr(name_of((module, name))) if name else self._subject()

    def _is_own(self, value: Any) -> bool:
        return isinstance(value, (type, FunctionType)) and is_programs(value.__module__)

    def reducer_override(self, value: Any) -> Any:
        kind = type(value)
        if kind is _Step:
            return value.reduce()
        if (kind is FunctionType and value.__module__ in _HELPERS) or value is marshal.loads:
            return NotImplemented
        if kind is CodeType:  # Unlike cloudpickle's way, this keeps the name of its file.
            data = marshal.dumps(value)
            if self._token and self._token.encode() in data:
                raise Invalid(f"{self._subject()} {HAS_TOKEN}")
            return marshal.loads, (data,)
        if is_module(value):
            return self._module(value)
        if callable(value) and (place := objects.library_name(value)):
            self.reach.meet_name(value, place)
            return receiver.imported, (place,)
        if kind in (FunctionType, objects.CACHE) or issubclass(kind, type):
            return self._definition(value)
        return self._object(value, kind) or NotImplemented

    def _module(self, module: ModuleType) -> Any:
        name = namespace_of(module).get("__name__", "")
        if sys.modules.get(name) is not module:
            _detach(vars(module), str(vars(module).get("__file__", "")))
            name = self._program.names[id(vars(module))]
        self.reach.meet_name(module, (name,))
        return receiver.module, (name,)

    def _definition(self, value: Any) -> Any:
        module, outermost = value.__module__, value.__qualname__.partition(".")[0]
        home = module, outermost
        has_name = value_at((module, *value.__qualname__.split("."))) is value
        if module in self._program.own and has_name:
            self.reach.variable(home, is_guess=home in self._inside)
        elif module not in self._program.own and (has_name or place_of(value)):
            if module is None or module.partition(".")[0] not in ("shardline", "cloudpickle"):
                self.reach.meet_name(value, (module or "builtins", outermost))
            return super().reducer_override(value)
        if type(value) is objects.CACHE:
            return self._cached(value)
        if type(value) is FunctionType:
            return self._function(value)
        is_own = module in self._program.own  # cloudpickle would only name such a class.
        reduced = _dynamic_class_reduce(value) if is_own else super().reducer_override(value)
        is_made = reduced is not NotImplemented and len(reduced) == 6
        return self._class(value, reduced) if is_made else reduced

    def _cached(self, cached: Any) -> Reduced:
        """The copy starts empty, but for the results that the program may have changed."""
        self.reach.facts = None
        entries = [
            each for each in changeable_entries(cached) if not definitions.is_native(each[2])
        ]
        known: list[object] = []
        if later := list(filter(definitions.is_changeable_for_objects, entries_of(cached))):
            self._fills.append(_Step(self._fill, cached, (known, later)))
        arguments = cached.__wrapped__, cached.cache_parameters(), known
        return receiver.cached, arguments, (known, entries), None, None, receiver.fill_cache

    def _fill(self, cached: Any, results: object) -> Reduced:
        self._inside.append(("", cached.__qualname__))
        return receiver.first, (_call(receiver.fill_cache, cached, results), _Step(self._leave))

    def _function(self, function: Any) -> Reduced:
        code, reach = function.__code__, self.reach
        home = self._program.names.get(id(function.__globals__))
        if not home and _has_programs_variables(function):
            _detach(function.__globals__, code.co_filename)
        reach.meet_code(code, function.__globals__, self._trigger(function))
        reach.depend_on_function(function)
        self._note_lines(code)
        make, arguments, (attributes, facts), _, _, fill = self._dynamic_function_reduce(
            definitions.bare(function, {} if home else function.__globals__)
        )
        reach.note_annotations(facts["__annotations__"])
        # Functions that share a variable of their enclosing function go on sharing it.
        cells, facts["__closure__"] = [], []
        for name, cell in zip(code.co_freevars, function.__closure__ or (), strict=True):
            is_new = id(cell) not in self.cells
            cells.append(self.cells.setdefault(id(cell), (cell, CellType()))[1])
            facts["__closure__"].append(_Step(self._enclosed, name, cell) if is_new else CellType())
        arguments = *arguments[:4], tuple(cells) or None
        steps: list[object] = [_call(fill, function, (attributes, facts))]
        if home:
            sent = None if "type" in function.__globals__ else sets.retyped(code)
            if sent:
                self.retyped.add(code)
                steps.append(_call(sets.provide_type, _call(receiver.namespace, home)))
            arguments = sent or code, _call(receiver.namespace, home), *arguments[2:]
            used = list(reach.variables_of(code, home))
            if self._unfinished:
                self._unfinished[-1][1].extend(used)
            else:
                steps += self._variables(used)
        return make, arguments, steps, None, None, receiver.first

    def _trigger(self, function: Any) -> str:
        """Return the name that code must use to run it, or "" if it may run anyway."""
        *owners, name = function.__qualname__.split(".")
        if self._unfinished:
            is_constructor = owners and name in _CONSTRUCTORS
            return str(owners[-1] if is_constructor else "" if name[:2] == "__" else name)
        return self._inside[-1][-1] if self._inside and self._inside[-1][0] else ""

    def _note_lines(self, code: CodeType) -> None:
        """Tracebacks and `inspect.getsource` need them."""
        lines = linecache.getlines(code.co_filename)[
            code.co_firstlineno - 1 : definitions.last_line(code)
        ]
        self.lines.setdefault(code.co_filename, {}).update(
            (number, line)
            for number, line in enumerate(lines, code.co_firstlineno)
            if not (self._token and self._token in line)
        )

    def _class(self, kind: Any, reduced: Reduced) -> Reduced:
        make, arguments, (attributes, slots), _, _, fill = reduced
        self.reach.depend_on_class(kind)
        hooks = [(base, "__init_subclass__") for base in kind.__mro__[1:]]
        hooks += [(meta, name) for meta in type(kind).__mro__ for name in _CREATION_HOOKS]
        hooks = [e for e in hooks if e[0].__module__ in self._program.own and e[1] in vars(e[0])]
        is_enum = issubclass(kind, enum.Enum)
        makers = [(kind, "__new_member__"), (kind._member_type_, "__new__")] if is_enum else []
        if any(objects.is_python(*e) and is_programs(getattr(*e).__module__) for e in makers):
            self._inside.append(("", kind.__name__))
            raise Unsendable("is an enum whose own code creates its members")
        steps: list[object] = []
        if issubclass(kind, dict) and "__total__" in vars(kind):  # A TypedDict has its bases' keys.
            bases = tuple(e for e in arguments[2] if typing.get_origin(e) is typing.Generic)
            arguments = *arguments[:2], bases, *arguments[3:]
        if is_enum:
            members = {name: each.value for name, each in kind.__members__.items()}
            arguments = *arguments[:3], members, *arguments[4:]
            attributes = {k: v for k, v in attributes.items() if k not in (*members, *_OF_ENUM)}
            added = {
                name: {k: v for k, v in vars(each).items() if k[:1] != "_" or k[-1:] != "_"}
                for name, each in kind.__members__.items()
            }
            steps.append(_call(receiver.fill_members, kind, added))
        else:
            attributes = definitions.in_order(kind, attributes)
            # cloudpickle sets slots too late to have any effect. A named tuple makes its own.
            if "__slots__" in vars(kind) and not issubclass(kind, tuple):
                arguments[3]["__slots__"] = kind.__slots__
            steps.append(_call(receiver.keep_only, kind, list(vars(kind))))
            steps += (_call(setattr, kind, *each) for each in definitions.generated(kind).items())
        if sys.version_info >= (3, 14) and (annotations := definitions.annotations_of(kind)):
            attributes["__annotations__"] = annotations
        self.reach.note_annotations(attributes.get("__annotations__", {}))
        self._unfinished.append((kind, []))
        steps.insert(0 if is_enum else len(steps), _call(fill, kind, (attributes, slots)))
        steps.append(_Step(self._finish_class))
        if hooks:
            make, arguments = receiver.without_hooks, (hooks, make, arguments)
        return make, arguments, steps, None, None, receiver.first

    def _finish_class(self) -> Reduced:
        return receiver.first, (None, *self._variables(self._unfinished.pop()[1]))

    def _object(self, value: Any, kind: type) -> Reduced | None:
        kinds, client = self._kinds, self._options.client
        if kind in (CellType, MethodType, classmethod, staticmethod, property):
            return None
        if kind in (typing.TypeVar, typing.NewType) and value.__module__ in self._program.own:
            if kind is typing.TypeVar:  # Pickle would only name either.
                return _make_typevar, _decompose_typevar(value)
            return kind, (value.__qualname__, value.__supertype__), vars(value)
        if kind.__name__ == "TypeAliasType" and value.__module__ in self._program.own:
            make = functools.partial(kind, type_params=value.__type_params__)
            return make, (value.__name__, value.__value__)
        is_wrapper = "__wrapped__" in namespace_of(value) and value.__module__ in self._program.own
        if is_wrapper and type(value.__reduce_ex__(pickle.HIGHEST_PROTOCOL)) is str:
            return object.__new__, (kind,), vars(value)
        if id(value) in kinds.per_process:
            return objects.reduce(value)
        if client and issubclass(kind, Client):  # Its token must not be stored.
            if value.cluster != client.cluster:
                raise Unsendable("holds a connection to another cluster")
            return receiver.workers_client, ()
        if client and issubclass(kind, kinds.managed):
            raise Invalid("a worker cannot reach a multiprocessing.Manager; use the space")
        kinds.check(value)
        if objects.is_logged_to(value) and not self._options.is_setup:
            raise Unsendable("is written by a logger, which would not write to a copy")
        if kinds.is_generator(value):
            return self._generator(value)
        if issubclass(kind, kinds.arrays) and (reduced := self._array(value)):
            return reduced
        if reduced := tensors.reduce(value, self._storages, self._parcel.shared):
            return reduced
        self._last += objects.weakly_held(value)
        if not is_programs(kind.__module__):
            if program.is_marker(value) and (place := self._program.markers.get(id(value))):
                return receiver.imported, (place,)
            for name, each in namespace_of(value).items():  # A library may need a very `set`.
                if type(each) in sets.KINDS and str(name)[:1] == "_":
                    self.stand_ins.setdefault(id(each), (each, None))
            return objects.reduce(value)
        if isinstance(value, (set, frozenset)) and sets.has_own_order(value):
            raise Unsendable("is a subclass of set, whose copy would have another order")
        is_unfinished = any(each in kind.__mro__ for each, _ in self._unfinished)
        has_hooks = is_unfinished and any(
            objects.is_python(kind, hook)
            for hook in _HOOKS
            if hook not in definitions.generated(kind)
        )
        if has_hooks and not issubclass(kind, enum.Enum):
            self._inside.append(("", kind.__name__))
            raise Unsendable("holds one of its own instances, which a copy would make too early")
        reduced = objects.reduce(value)
        if objects.is_python(kind, "__del__"):
            reduced = reduced or value.__reduce_ex__(pickle.HIGHEST_PROTOCOL)
            return objects.unfinalized, reduced[:2], *reduced[2:]
        return reduced

    def _generator(self, generator: Any) -> Reduced | None:
        """A child refuses a job that draws from a generator of which others have a copy."""
        repeats = self._parcel.repeats
        if not self._inside and id(generator) not in repeats:
            repeats[id(generator)] = self._options.is_repeat(generator)
        if self._inside or repeats[id(generator)]:
            self._last.append(_call(receiver.watch, generator, self._subject()))
        return objects.reduce(generator)

    def _array(self, array: Any) -> Reduced | None:
        if mapped := objects.reduce_mapped(array, is_stored=self._options.client is not None):
            return mapped
        whole = objects.root(array)
        is_simple = whole.flags.forc and whole.flags.writeable and not array.dtype.hasobject
        if not (is_simple and array.size and type(array) in self._kinds.arrays):
            return None
        if id(whole) not in self._parcel.shared and id(whole) not in self._held:
            self.views.setdefault(id(whole), []).append(array)
            return None
        return None if array is whole else objects.reduce_view(array)
