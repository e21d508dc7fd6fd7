"""Keeps children from drawing each other's random numbers, by one rule.

The first process to use one of the program's generators goes on from its state, and each later
one seeds its copy anew just before it uses it. Nothing else changes a generator, so one that
belongs to a single job, that a job seeds, or that is only copied or jumped acts as in a plain loop.
"""

from __future__ import annotations

import fcntl
import functools
import hashlib
import os
import pickle
import random
import sys
import threading
import weakref
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from types import BuiltinMethodType, MethodType
from typing import Any, NamedTuple

from . import hooks
from .queue import temporary_file

# What a kind without a state, or one of the program's own, may raise.
_UNSEEDABLE = TypeError, NotImplementedError, AttributeError, pickle.PicklingError
_METHODS = BuiltinMethodType, MethodType

claims_file = functools.cache(temporary_file)


class Offer(NamedTuple):
    """A generator, and its byte in the file of claims, which the first process to use it sets."""

    generator: Any
    slot: int


# The program's generators do not advance, so a later loop must find the same slots. By the ID of
# a generator, these are its anchor, the digest of its state, and its slot.
_offered: dict[int, tuple[weakref.ref[Any], bytes, int]] = {}
# In a child, by the ID of the generator.
_guards: dict[int, _Guard] = {}
# The threads that are reading a state, for which later releases of NumPy take the lock too.
_looking: list[int] = []
_lock = threading.RLock()
os.register_at_fork(after_in_child=_lock._at_fork_reinit)  # type: ignore[attr-defined]


def kinds() -> tuple[type, ...]:
    """Return the kinds of object that `offer` and `guard` need to be shown."""
    if numpy := sys.modules.get("numpy.random"):
        wrappers = numpy.Generator, numpy.RandomState
        return random.Random, *_METHODS, *wrappers, numpy.BitGenerator, numpy.SeedSequence
    return random.Random, *_METHODS


def offer(found: Iterable[Any]) -> list[Offer]:
    """Call this in the program. Wrappers count too, as NumPy 1 pickles no bit generator."""
    offers = []
    claims_file()  # which must be open before the fork
    for given in found:
        each = _unwrapped(given)
        if kind := _guard_kind(each):
            with suppress(*_UNSEEDABLE):
                anchor, digest = kind.anchor(each), kind.digest(each)
                known = _offered.get(id(each))
                if known is None or known[0]() is not anchor or known[1] != digest:
                    forget = functools.partial(_offered.pop, id(each))
                    known = weakref.ref(anchor, forget), digest, _new_slot()
                    _offered[id(each)] = known
                offers.append(Offer(given, known[2]))
    return offers


def guard(offers: list[Offer], found: list[Any], claims: int) -> None:
    """Call this in a copy of the program, before it runs a job or forks those that do."""
    wrappers = defaultdict(list)
    for each in found:
        if (bits := _unwrapped(each)) is not each:
            wrappers[id(bits)].append(each)
    slots = {id(_unwrapped(each)): (_unwrapped(each), slot) for each, slot in offers}
    for generator, slot in slots.values():
        if earlier := _guards.get(id(generator)):  # a job has called `space.work`
            earlier.stand_down()
        if kind := _guard_kind(generator):
            claim = functools.partial(_claim, claims, slot)
            _guards[id(generator)] = kind(generator, claim, wrappers[id(generator)])
    for method in found:
        if isinstance(method, _METHODS) and (known := _guards.get(id(method.__self__))):
            known.can_be_bypassed |= getattr(method, "__name__", "") in known.direct_uses


def enter_child(keeps_globals: bool) -> None:
    """Settle the generators whose first use cannot be seen."""
    for each in _guards.values():
        if each.can_be_bypassed:
            each.before_use()
    if keeps_globals:
        return
    if numpy := sys.modules.get("numpy.random"):  # libraries save and restore this one's state
        numpy.mtrand._rand._bit_generator.lock._at_fork_reinit()
        _reseed_bits(numpy.mtrand._rand._bit_generator, [numpy.mtrand._rand])
    if rdkit := sys.modules.get("rdkit.rdBase"):
        rdkit.SeedRandomNumberGenerator(random.getrandbits(31))
    if chem := sys.modules.get("rdkit.Chem"):  # only this seeds the one behind conformers
        chem.MolToRandomSmilesVect(chem.Mol(), 0, randomSeed=random.randrange(1, 1 << 31))
    if torch := sys.modules.get("torch"):
        torch.default_generator.seed()


def _unwrapped(each: Any) -> Any:
    numpy = sys.modules.get("numpy.random")
    is_wrapper = numpy and issubclass(type(each), (numpy.Generator, numpy.RandomState))
    return each._bit_generator if is_wrapper else each


def _guard_kind(each: object) -> type[_Guard] | None:
    kind = type(each)
    if issubclass(kind, random.Random):  # Python seeds the module's own in every fork
        return None if each is vars(random)["_inst"] else _PythonGuard
    if numpy := sys.modules.get("numpy.random"):
        if issubclass(kind, numpy.SeedSequence):
            return _SeedsGuard
        if issubclass(kind, numpy.BitGenerator) and each is not numpy.mtrand._rand._bit_generator:
            return _BitsGuard
    return None


@contextmanager
def _alone_in(file: int) -> Iterator[None]:
    with _lock:
        fcntl.lockf(file, fcntl.LOCK_EX)
        try:
            yield
        finally:
            fcntl.lockf(file, fcntl.LOCK_UN)


def _new_slot() -> int:
    with _alone_in(file := claims_file()):  # forks of the program share the file
        slot = os.fstat(file).st_size
        os.ftruncate(file, slot + 1)
        return slot


def _claim(file: int, slot: int) -> bool:
    """Return whether this process is the first to ask."""
    with _alone_in(file):
        is_first = os.pread(file, 1, slot) != b"x"
        os.pwrite(file, b"x", slot)
        return is_first


class _Guard:
    """Watches one generator until this process first uses it or sets its state."""

    # The methods that no hook sees if the program has stored them in variables.
    direct_uses: tuple[str, ...] = ()

    def __init__(self, generator: Any, claim: Callable[[], bool], wrappers: list[Any]) -> None:
        self.can_be_bypassed, self._is_watching = False, True
        self._generator, self._claim, self._wrappers = generator, claim, wrappers
        self._program_s: bytes | None = self.digest(generator)
        self._hook()

    @classmethod
    def digest(cls, generator: Any) -> bytes:
        return hashlib.sha256(pickle.dumps(cls._state(generator))).digest()

    def before_use(self) -> None:
        self._settle(is_use=True)

    def stand_down(self) -> None:
        self._settle(is_use=False)

    def _settle(self, is_use: bool) -> None:
        if not self._is_watching:
            return
        with _lock:
            program_s, self._program_s = self._program_s, None
            if program_s is None:  # another thread came first, or the calls below came back here
                return
            if is_use and program_s == self.digest(self._generator) and not self._claim():
                self._reseed()
            self._unhook()
            self._is_watching = False

    @staticmethod
    def anchor(generator: Any) -> object:
        """Return an object that lives as long as the generator, and takes weak references."""
        return generator

    @staticmethod
    def _state(generator: Any) -> object:
        return generator.state

    def _hook(self) -> None:
        raise NotImplementedError

    def _unhook(self) -> None:
        """Take away what slows the generator down."""

    def _reseed(self) -> None:
        raise NotImplementedError


class _PythonGuard(_Guard):
    direct_uses = "random", "getrandbits"
    _USES = *direct_uses, "gauss"  # which keeps every second number for its next call
    _SETTERS = "seed", "setstate"

    @staticmethod
    def _state(generator: Any) -> object:
        return generator.getstate()

    def _hook(self) -> None:
        for names, first in (self._USES, self.before_use), (self._SETTERS, self.stand_down):
            for name in names:
                hook = functools.partial(self._call, first, name)
                vars(self._generator).setdefault(name, hook)

    def _call(self, first: Callable[[], None], name: str, *values: Any, **named: Any) -> object:
        first()
        return getattr(type(self._generator), name)(self._generator, *values, **named)

    def _unhook(self) -> None:
        own = vars(self._generator)
        for name in *self._USES, *self._SETTERS:
            if getattr(own.get(name), "func", None) == self._call:
                own.pop(name, None)

    def _reseed(self) -> None:
        type(self._generator).seed(self._generator, int.from_bytes(os.urandom(32), "big"))


class _BitsGuard(_Guard):
    """Stands in for the lock that NumPy takes before every draw."""

    direct_uses = ("advance",)

    @staticmethod
    def anchor(generator: Any) -> object:
        return generator.lock

    def acquire(self, *values: Any, **named: Any) -> object:
        if threading.get_ident() not in _looking:
            self.before_use()
        return self._lock.acquire(*values, **named)

    def release(self, *_: object) -> None:
        self._lock.release()

    __enter__, __exit__ = acquire, release

    def _hook(self) -> None:
        self._lock = self._generator.lock
        self._lock._at_fork_reinit()  # another thread of the program may have been drawing
        _hook_bits_kind(self._generator.__class__)
        _hook_random_state()
        for holder in self._generator, *self._wrappers:
            hooks.replace_field(holder, self._lock, self)

    def _unhook(self) -> None:
        for holder in self._generator, *self._wrappers:
            hooks.replace_field(holder, self, self._lock)

    def _reseed(self) -> None:
        _reseed_bits(self._generator, self._wrappers)


class _SeedsGuard(_Guard):
    """Only what a sequence spawns must differ, so another one spawns in its place."""

    direct_uses = ("spawn",)

    @staticmethod
    def anchor(generator: Any) -> object:
        return generator.pool

    def _hook(self) -> None:
        self.spawner = self._generator
        _hook_spawn()

    def _reseed(self) -> None:
        seeds, kind = self._generator, sys.modules["numpy.random"].SeedSequence
        longer_key = *seeds.spawn_key, int.from_bytes(os.urandom(16), "big")
        self.spawner = kind(**seeds.state | {"spawn_key": longer_key})
        if self.can_be_bypassed:
            kind.__init__(seeds, **self.spawner.state)


def _reseed_bits(bits: Any, wrappers: list[Any]) -> None:
    state = bits.state | type(bits)().state
    bits.state = state
    for each in wrappers:
        if hasattr(each, "set_state"):  # it keeps every second normal number for its next call
            each.set_state(state | {"has_gauss": 0, "gauss": 0.0})


@functools.cache
def _hook_bits_kind(kind: type) -> None:
    def before_use(bits: object) -> None:
        if known := _guards.get(id(bits)):
            known.before_use()

    def stand_down(bits: object) -> None:
        if known := _guards.get(id(bits)):
            known.stand_down()

    # Numba and other native code draw through the last three, and take no lock.
    for name in "advance", "capsule", "cffi", "ctypes":
        hooks.watch(kind, name, on_get=before_use)
    hooks.watch(kind, "_legacy_seeding", on_get=stand_down)
    hooks.watch(kind, "state", on_set=stand_down, wrap=_only_looking())
    hooks.watch(kind, "jumped", wrap=_only_looking())


@functools.cache
def _hook_random_state() -> None:
    for name in "get_state", "__getstate__", "__reduce__":
        hooks.watch(sys.modules["numpy.random"].RandomState, name, wrap=_only_looking())


@contextmanager
def _only_looking() -> Iterator[None]:
    _looking.append(thread := threading.get_ident())
    try:
        yield
    finally:
        _looking.remove(thread)


@functools.cache
def _hook_spawn() -> None:
    def spawner(seeds: object) -> object:
        if not isinstance(known := _guards.get(id(seeds)), _SeedsGuard):
            return None
        known.before_use()
        return known.spawner

    hooks.watch(sys.modules["numpy.random"].SeedSequence, "spawn", on_get=spawner)
