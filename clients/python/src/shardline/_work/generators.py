"""Keeps children from drawing each other's random numbers, by one rule.

The first process to use one of the program's generators goes on from its state, and each later
one seeds its copy anew just before it uses it. Nothing else changes a generator, so one that
belongs to a single job, that a job seeds, or that is only copied or jumped acts as in a plain loop.
The program itself steps away from the numbers that its jobs have shared.
"""

from __future__ import annotations

import fcntl
import functools
import gc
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

# The bits of a generator's byte: a process goes on from its state, a job has used it, two have.
_CLAIMED, _USED, _SHARED = 1, 2, 4
# How far along a generator's stream the program's own draws are looked for.
_SEARCHED_WORDS = 1 << 16
_SAMPLERS = "scipy.stats._unuran.unuran_wrapper"

claims_file = functools.cache(temporary_file)


class Offer(NamedTuple):
    """A generator, and its byte in the file of claims, which the first process to use it sets."""

    generator: Any
    slot: int


class _Offered(NamedTuple):
    anchor: weakref.ref[Any]
    state: bytes
    slot: int


# Jobs do not advance the program's generators, so a later loop must find the same slots.
_offered: dict[int, _Offered] = {}
# In a child, by the ID of the generator, or of a sampler that draws from it.
_guards: dict[int, _Guard] = {}
# Those that `end_job` must look at.
_in_use: list[_Guard] = []
# The threads that are reading or setting a state, for which later NumPy takes the lock too.
_looking: list[int] = []
_lock = threading.RLock()
os.register_at_fork(after_in_child=_lock._at_fork_reinit)  # type: ignore[attr-defined]


def kinds() -> tuple[type, ...]:
    """Return the kinds of object that `offer` and `guard` need to be shown."""
    if numpy := sys.modules.get("numpy.random"):
        wrappers = numpy.Generator, numpy.RandomState
        parts = numpy.BitGenerator, numpy.SeedSequence, *_sampler_kinds()
        return random.Random, *_METHODS, *wrappers, *parts
    return random.Random, *_METHODS


def offer(found: Iterable[Any]) -> list[Offer]:
    """Call this in the program. Wrappers count too, as NumPy 1 pickles no bit generator."""
    offers = []
    claims_file()  # which must be open before the fork
    for given in found:
        each = _unwrapped(given)
        if kind := _guard_kind(each):
            with suppress(*_UNSEEDABLE):
                offers.append(Offer(given, _slot_of(each, kind)))
    return offers


def step_away(offers: list[Offer]) -> None:
    """Call this in the program, after its children. It must not draw what jobs have shared.

    Its new states follow from the old ones, so a seeded program's own numbers repeat in each run.
    """
    wrappers = _wrappers(each for each, _ in offers)
    for given, slot in offers:
        each = _unwrapped(given)
        known, kind = _offered.get(id(each)), _guard_kind(each)
        if kind and known and known.slot == slot and _marks(slot) & _SHARED:
            with suppress(*_UNSEEDABLE):
                seed = int.from_bytes(kind.digest(each), "big")
                kind.step_away(each, wrappers[id(each)], seed)
                # Forks of the program step to the same state, so no child goes on from it.
                _claim(claims_file(), _remember(each, kind, _new_slot()))


def guard(offers: list[Offer], found: list[Any], claims: int) -> None:
    """Call this in a copy of the program, before it runs a job or forks those that do."""
    wrappers = _wrappers(found)
    slots = {id(_unwrapped(each)): (_unwrapped(each), slot) for each, slot in offers}
    for generator, slot in slots.values():
        if earlier := _guards.get(id(generator)):  # a job has called `space.work`
            earlier.stand_down()
        if kind := _guard_kind(generator):
            _guards[id(generator)] = kind(generator, claims, slot, wrappers[id(generator)])
    samplers = _sampler_kinds()
    for sampler in (each for each in found if issubclass(type(each), samplers)):
        _guard_sampler(sampler)
    for method in found:
        if isinstance(method, _METHODS) and (known := _guards.get(id(method.__self__))):
            known.can_be_bypassed |= getattr(method, "__name__", "") in known.direct_uses


def enter_child(keeps_globals: bool) -> None:
    """Settle the generators whose first use cannot be seen."""
    _in_use.clear()
    for each in {*_guards.values()}:
        if each.can_be_bypassed:
            each.assume_use()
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


def end_job() -> None:
    """Get ready to see whether another job uses the generators that this one has."""
    if _in_use:
        with _lock:
            _in_use[:] = [each for each in _in_use if each.end_job()]


def _slot_of(generator: Any, kind: type[_Guard]) -> int:
    """A generator keeps its slot until the program gives it a state that no child has had."""
    known = _offered.get(id(generator))
    if known is None or known.anchor() is not kind.anchor(generator):
        return _remember(generator, kind, _new_slot())
    if known.state == kind.saved(generator):
        return known.slot
    is_spent = _marks(known.slot) & _USED and kind.follows(generator, pickle.loads(known.state))
    return _remember(generator, kind, known.slot if is_spent else _new_slot())


def _remember(generator: Any, kind: type[_Guard], slot: int) -> int:
    anchor = weakref.ref(kind.anchor(generator), functools.partial(_offered.pop, id(generator)))
    _offered[id(generator)] = _Offered(anchor, kind.saved(generator), slot)
    return slot


def _wrappers(found: Iterable[Any]) -> defaultdict[int, list[Any]]:
    """Return the wrappers by the ID of their bit generator."""
    wrappers = defaultdict(list)
    for each in found:
        if (bits := _unwrapped(each)) is not each:
            wrappers[id(bits)].append(each)
    return wrappers


def _sampler_kinds() -> tuple[type, ...]:
    samplers = sys.modules.get(_SAMPLERS)
    return (samplers.Method,) if samplers else ()


def _guard_sampler(sampler: object) -> None:
    """SciPy's samplers keep a native pointer to their generator, and draw without its lock."""
    for part in gc.get_referents(sampler):
        if (bits := _unwrapped(part)) is not part and id(bits) in _guards:
            _guards[id(sampler)] = _guards[id(bits)]
            _hook_samplers(*_sampler_kinds())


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
        (marks,) = os.pread(file, 1, slot)
        os.pwrite(file, bytes([marks | _CLAIMED]), slot)
        return not marks & _CLAIMED


def _count_job(file: int, slot: int) -> bool:
    """Note that a job uses the generator, and return whether it is the first."""
    with _alone_in(file):
        (marks,) = os.pread(file, 1, slot)
        os.pwrite(file, bytes([marks | (_SHARED if marks & _USED else _USED)]), slot)
        return not marks & _USED


def _marks(slot: int) -> int:
    return os.pread(claims_file(), 1, slot)[0]


class _Guard:
    """Watches one generator until this process first uses it or sets its state.

    After the first job of all that uses it, it watches once more, for a second.
    """

    # The methods that no hook sees if the program has stored them in variables.
    direct_uses: tuple[str, ...] = ()
    _is_watching: bool
    _program_s: bytes | None

    def __init__(self, generator: Any, claims: int, slot: int, wrappers: list[Any]) -> None:
        self._generator, self._byte, self._wrappers = generator, (claims, slot), wrappers
        self.can_be_bypassed = self.was_jumped = self._has_own_stream = False
        self._watch()

    @classmethod
    def saved(cls, generator: Any) -> bytes:
        return pickle.dumps(cls._state(generator))

    @classmethod
    def digest(cls, generator: Any) -> bytes:
        return hashlib.sha256(cls.saved(generator)).digest()

    def assume_use(self) -> None:
        """Take a stream of its own now. Only its state will show whether jobs use it."""
        self.stand_down()
        self._take_stream()
        self._last_state = self.digest(self._generator)
        _in_use.append(self)

    def end_job(self) -> bool:
        """Return whether to call this after the next job too."""
        if not self.can_be_bypassed:
            self._watch()
            return False
        before, self._last_state = self._last_state, self.digest(self._generator)
        return before == self._last_state or _count_job(*self._byte)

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
            if is_use and (self.was_jumped or program_s == self.digest(self._generator)):
                self._take_stream()
                if _count_job(*self._byte):
                    _in_use.append(self)
            self._unhook()
            self._is_watching = False

    def _watch(self) -> None:
        self._program_s = self.digest(self._generator)
        self._is_watching = True
        self._hook()

    def _take_stream(self) -> None:
        if not self._has_own_stream:
            self._has_own_stream = True
            if not _claim(*self._byte):
                self._reseed()

    @staticmethod
    def follows(generator: Any, earlier: Any) -> bool:
        """Return whether use has led from an earlier state to this one, and not a new seed."""
        raise NotImplementedError

    @staticmethod
    def step_away(generator: Any, wrappers: list[Any], seed: int) -> None:
        raise NotImplementedError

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

    @staticmethod
    def follows(generator: Any, earlier: Any) -> bool:
        def draw(state: Any, words: int) -> bytes:
            (copy := random.Random()).setstate(state)
            return copy.randbytes(4 * words)

        try:
            return draw(generator.getstate(), 4) in draw(earlier, _SEARCHED_WORDS)
        except (TypeError, ValueError, LookupError):  # a subclass has a state of its own kind
            return True

    @staticmethod
    def step_away(generator: Any, wrappers: list[Any], seed: int) -> None:
        type(generator).seed(generator, seed)

    def _hook(self) -> None:
        if type(self._generator) is not random.Random:
            _hook_super()
        _hook_stored_setters()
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
        self.step_away(self._generator, [], int.from_bytes(os.urandom(32), "big"))


class _BitsGuard(_Guard):
    """Stands in for the lock that NumPy takes before every draw."""

    direct_uses = "advance", "rvs"

    def __init__(self, generator: Any, claims: int, slot: int, wrappers: list[Any]) -> None:
        self._lock = generator.lock
        self._lock._at_fork_reinit()  # another thread of the program may have been drawing
        super().__init__(generator, claims, slot, wrappers)

    @staticmethod
    def follows(generator: Any, earlier: Any) -> bool:
        def draw(state: Any, words: int) -> bytes:
            (copy := type(generator)()).state = state
            return bytes(copy.random_raw(words))

        return draw(generator.state, 4) in draw(earlier, _SEARCHED_WORDS)

    @staticmethod
    def step_away(generator: Any, wrappers: list[Any], seed: int) -> None:
        _reseed_bits(generator, wrappers, seed)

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
    spawner: Any

    @staticmethod
    def anchor(generator: Any) -> object:
        return generator.pool

    @staticmethod
    def follows(generator: Any, earlier: Any) -> bool:
        return True

    @staticmethod
    def step_away(generator: Any, wrappers: list[Any], seed: int) -> None:
        state = generator.state | {"n_children_spawned": seed % (1 << 31)}
        sys.modules["numpy.random"].SeedSequence.__init__(generator, **state)

    def _hook(self) -> None:
        vars(self).setdefault("spawner", self._generator)
        _hook_spawn()

    def _reseed(self) -> None:
        seeds, kind = self._generator, sys.modules["numpy.random"].SeedSequence
        longer_key = *seeds.spawn_key, int.from_bytes(os.urandom(16), "big")
        self.spawner = kind(**seeds.state | {"spawn_key": longer_key})
        if self.can_be_bypassed:
            kind.__init__(seeds, **self.spawner.state)


def _reseed_bits(bits: Any, wrappers: list[Any], *seed: int) -> None:
    state = bits.state | type(bits)(*seed).state
    bits.state = state
    for each in wrappers:
        if hasattr(each, "set_state"):  # it keeps every second normal number for its next call
            each.set_state(state | {"has_gauss": 0, "gauss": 0.0})


def _before_use(generator: object) -> None:
    if known := _guards.get(id(generator)):
        known.before_use()


def _stand_down(generator: object) -> None:
    # A jump of its own state would be the same in every child.
    if (known := _guards.get(id(generator))) and not known.was_jumped:
        known.stand_down()


@functools.cache
def _hook_super() -> None:
    """A subclass's calls through `super` pass the instance's attributes by."""

    def hooked(method: Any) -> Callable[..., object]:
        def call(generator: object, *values: Any, **named: Any) -> object:
            _before_use(generator)
            return method(generator, *values, **named)

        return call

    for name in _PythonGuard._USES:
        setattr(random.Random, name, hooked(getattr(random.Random, name)))


@functools.cache
def _hook_stored_setters() -> None:
    """Even those that the program has stored in variables end in the native base class."""
    for name in _PythonGuard._SETTERS:
        hooks.watch(random.Random.__mro__[1], name, on_get=_stand_down)


@functools.cache
def _hook_samplers(kind: type) -> None:
    hooks.watch(kind, "rvs", on_get=_before_use)


@functools.cache
def _hook_bits_kind(kind: type) -> None:
    def note_jump(bits: object) -> None:
        if known := _guards.get(id(bits)):
            known.was_jumped = True

    # Numba and other native code draw through the last three, and take no lock.
    for name in "advance", "capsule", "cffi", "ctypes":
        hooks.watch(kind, name, on_get=_before_use)
    hooks.watch(kind, "_legacy_seeding", on_get=_stand_down)
    hooks.watch(kind, "state", on_set=_stand_down, wrap=_only_looking())
    hooks.watch(kind, "jumped", on_get=note_jump, wrap=_only_looking())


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
