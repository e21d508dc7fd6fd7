"""Opens parcels in a child, and compares what is not copied with the program's."""

from __future__ import annotations

import functools
import io
import linecache
import marshal
import os
import pickle
import sys
import zlib
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import cached_property, lru_cache, partial
from importlib import import_module
from pathlib import Path
from types import ModuleType
from typing import Any, NamedTuple

from ..._transport.lifecycle import Client
from .. import refusals
from ..imports import after_import
from ..job import NeedsNewChild, WorkJob
from . import objects, program, reruns, settings, traps
from .digests import MISSING, Digester, value_at
from .program import MAIN, Place, Source, name_of
from .reach import digest_of

HASH_SAMPLE = "shardline"
_DRAWN = (
    "holds a random generator, whose copies draw the same numbers in every process; make one in "
    "the function from a seed of its own, or without a seed in setup="
)

# The constants that this process has been given. A job may have assigned others since.
_constants: dict[Place, object] = {}
# The digests of the variables that have been found equal to the program's.
_equal: dict[Place, bytes] = {}
in_use: list[tuple[Manifest, Sequence[Any]]] = []
"""The settings, `setup`, the function and its arguments, as far as there are any."""
# Random generators by their IDs, each with its first state and the name of what holds it.
watched: dict[int, tuple[object, object, str]] = {}
# The file in which a process that a job has started reports its draw, once there is such a process.
reports_of_draws: list[Path] = []


class Manifest(NamedTuple):
    sources: dict[str, bytes]
    """The compressed `Source` of each of the program's modules that may be used."""
    loaded: list[str]
    """The program's modules that it has run."""
    dependencies: list[str]
    """Those that it has run too, and that count as libraries because one imports them."""
    samples: dict[str, reruns.Sample]
    imports: list[str]
    plugins: list[str]
    """A worker may lack these."""
    folders: list[str]
    namespaces: dict[str, traps.Listing]
    copied: list[Place]
    left_out: dict[Place, traps.Absence]
    needed: list[Place]
    """Those of `left_out` that `setup` must make."""
    constants: dict[Place, object]
    expected: dict[Place, Any]
    lines: dict[str, dict[int, str]]
    """The text of the pickled functions, by file and line."""
    hashes: dict[str, int]
    """For each module that calls `hash`, what the program gets for a sample."""


class Arrival:
    """One parcel in a child. Call `prepare` before `open`."""

    def __init__(self, parts: Sequence[Any]) -> None:
        self.parts = parts
        self.manifest = _read_manifest(bytes(parts[0]))

    def prepare(self) -> None:
        """Make the program's modules, import the libraries, and set their constants."""
        manifest = self.manifest
        for name, data in manifest.sources.items():
            source = _read_source(data)
            if program.received.get(name) != source:
                if name in sys.modules:
                    raise NeedsNewChild(f"this process has imported another text of {name}")
                program.received[name] = source
        program.loaded.update(manifest.loaded)
        program.dependencies.update(manifest.dependencies)
        reruns.samples.update(manifest.samples)
        for folder in manifest.folders:
            if (path := os.path.normpath(os.path.join(sys.prefix, folder))) not in sys.path:
                sys.path.append(path)
        for name in manifest.imports:
            if name not in sys.modules:
                import_module(name)
        for name in manifest.plugins:
            _import_plugin(name)
        for place, value in manifest.constants.items():
            if _constants.get(place, MISSING) is not value:
                _set_constant(place, value)
        for name, sample in manifest.hashes.items():
            if hash(HASH_SAMPLE) != sample:
                namespace(name).setdefault("hash", _checked_hash)
        for file, lines in manifest.lines.items():
            _add_lines(file, lines)

    def open(self, *earlier: Arrival) -> Any:
        """Return a new copy of the value. earlier are the parcels that this one goes on from."""
        self._reader = _Reader(self.parts, earlier)
        value, self._weakly_held = self._reader.load()  # They live as long as this does.
        return value

    def check_needs(self) -> None:
        """Refuse if `setup` has not made a variable that could not be copied."""
        for place in self.manifest.needed:
            if isinstance(value := value_at(place), traps.Trap):
                refusals.refuse(type(value).absence.refusal)

    @cached_property
    def memo(self) -> dict[int, Any]:
        return self._reader.memo.copy()

    def differences(self, *, watches_generators: bool = True) -> list[str]:
        """Return a refusal for each variable that has never been found equal to the program's."""
        found = []
        for place, (digest, calls) in self.manifest.expected.items():
            if _equal.get(place) == digest:
                continue
            if place[0] not in sys.modules:
                import_module(place[0])
            digester, value = Digester(), value_at(place)
            if digest_of(digester, value, place, calls if callable(value) else []) != digest:
                found.append(_difference(place, value))
                continue
            _equal[place] = digest
            for each in digester.generators if watches_generators else ():
                watch(each, repr(name_of(place)))
        return found


def use(*arrivals: Arrival) -> None:
    """Make traps of the variables that none of these prepared parcels has. The last is newest."""
    manifests = [each.manifest for each in arrivals]
    if manifests != [manifest for manifest, _ in in_use]:
        traps.lay(
            {k: v for each in manifests for k, v in each.namespaces.items()},
            {place for each in manifests for place in each.copied},
            {k: v for each in manifests for k, v in each.left_out.items()},
        )
    in_use[:] = [(each.manifest, each.parts) for each in arrivals]


@functools.cache
def _import_plugin(name: str) -> None:
    with suppress(ImportError):
        import_module(name)


def _difference(place: Place, value: object) -> str:
    name = repr(name_of(place))
    if value is MISSING:
        return f"{name} can be neither copied nor imported; make it in setup= too"
    return (
        f"{name} would have another value in a child; change it in setup= too, or pass the value "
        "in another variable"
    )


@lru_cache(64)
def _read_manifest(data: bytes) -> Manifest:
    return Manifest(*pickle.loads(data))


@lru_cache(1024)
def _read_source(data: bytes) -> Source:
    return Source(*marshal.loads(zlib.decompress(data)))


def _set_constant(place: Place, value: object) -> None:
    """An equal value is left alone, since code may ask whether it is that very object."""
    digester = Digester()
    is_new = place not in _constants or digester.of(_constants[place]) != digester.of(value)
    _constants[place] = value
    _equal.pop(place, None)
    import_module(place[0])
    if is_new and digester.of(value_at(place)) != digester.of(value):
        setattr(value_at(place[:-1]), place[-1], value)


def _add_lines(file: str, lines: dict[int, str]) -> None:
    known: Any = linecache.cache.get(file, (0, None, [], file))
    if len(known) == 4 and lines:
        known[2].extend(["\n"] * (max(lines) - len(known[2])))
        for number, line in lines.items():
            known[2][number - 1] = line
        linecache.cache[file] = known


def apply_settings(chosen: dict[str, object]) -> None:
    for key, value in chosen.items():
        after_import(settings.KNOWN[key].module, partial(settings.write, key, value))


class _Reader(pickle.Unpickler):
    def __init__(self, parts: Sequence[Any], earlier: Sequence[Arrival]) -> None:
        super().__init__(io.BytesIO(parts[1]))
        self._buffers, self._earlier = parts[2:], earlier

    def persistent_load(self, reference: Any) -> object:
        match reference:
            case "held", depth, index:
                return self._earlier[depth].memo[index]
            case "same", value:
                return value
            case "buffer", index, is_writable:
                return (bytearray if is_writable else bytes)(self._buffers[index])
        return value_at(reference[1:])


def _checked_hash(value: object) -> int:
    """Replaces `hash` in the program's code, since each interpreter hashes text differently."""
    if _has_text(value) and sys._getframe(1).f_code.co_name != "__hash__":
        refusals.refuse(
            "the function calls hash() on text, which gives another number in each process, in "
            "setup= too; use zlib.crc32 or hashlib, or start every process with PYTHONHASHSEED=0"
        )
    return hash(value)


def _has_text(value: object) -> bool:
    if isinstance(value, (tuple, frozenset)):
        return any(map(_has_text, value))
    return isinstance(value, (str, bytes))


def check_generators() -> None:
    """Refuse a job that has drawn from a generator of which other processes have a copy."""
    for report in reports_of_draws:
        with suppress(FileNotFoundError):
            refusal = report.read_text()
            report.unlink()
            refusals.refuse(refusal)
    for key, (generator, first_state, name) in list(watched.items()):
        if (state := objects.state_of_generator(generator)) != first_state:
            watched[key] = generator, state, name
            refusals.refuse(f"{name} {_DRAWN}")


def forget() -> None:
    """Let go of the program's objects, at the end of the process."""
    sys.modules[MAIN] = ModuleType(MAIN)
    for each in watched, in_use, program.detached:
        each.clear()


# Parcels name the following functions.


def watch(generator: object, name: str) -> None:
    watched.setdefault(id(generator), (generator, objects.state_of_generator(generator), name))


def first(value: object, *_: object) -> object:
    """The other arguments have had their effect as they were unpickled."""
    return value


def last(*values: object) -> object:
    return values[-1]


def module(name: str) -> object:
    return program.module_named(name)


def namespace(name: str) -> dict[str, Any]:
    return vars(module(name))


def assign(place: Place, value: object, _: object) -> None:
    if place[2:]:
        setattr(value_at(place[:-1]), place[-1], value)
    elif place not in traps.of_setup:
        namespace(place[0])[place[1]] = value
    _constants.pop(place, None)
    _equal.pop(place, None)


def imported(place: Place) -> object:
    return getattr(import_module(place[0]), place[1])


def without_hooks(hooks: list[tuple[type, str]], make: Any, arguments: Any) -> object:
    """Create a class while its bases and its metaclass lack these methods."""
    present = [(owner, name, vars(owner)[name]) for owner, name in hooks if name in vars(owner)]
    for owner, name, _ in present:
        delattr(owner, name)
    try:
        return make(*arguments)
    finally:
        for each in present:
            setattr(*each)


def keep_only(kind: type, names: list[str]) -> None:
    """cloudpickle fills the class of an earlier call again, which may have had more attributes."""
    for name in vars(kind).keys() - names:
        if name[:2] != "__" or callable(vars(kind)[name]):
            delattr(kind, name)


def fill_members(kind: Any, attributes: dict[str, dict[str, object]]) -> None:
    for name, each in attributes.items():
        vars(kind[name]).update(each)


def cached(function: Callable[..., object], options: Any, known: list[object]) -> object:
    """known is an empty list, through which `fill_cache` gives it results."""

    @functools.wraps(function)
    def compute(*args: object, **keys: object) -> object:
        return known.pop() if known else function(*args, **keys)

    made: Any = lru_cache(**options)(compute)
    made.__wrapped__ = function
    return made


def fill_cache(made: Any, results: tuple[list[object], list[Any]]) -> None:
    known, entries = results
    for args, keys, value in entries:
        known.append(value)
        made(*args, **keys)
        known.clear()


def workers_client() -> Client:
    """Return a copy, which a function may close."""
    client: Client = pickle.loads(pickle.dumps(WorkJob._client))
    return client
