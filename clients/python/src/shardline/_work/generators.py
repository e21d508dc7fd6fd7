"""Keeps children from drawing each other's random numbers, by one rule.

The first process to draw from one of the program's generators goes on from its state, and each
later one, the program included, seeds its copy anew just before it draws. A job that has read the
state may rely on it, so it keeps that state to its end, and after that if it has also set one.
Nothing else changes a generator, but that the program steps away from what its jobs have shared.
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

from ..errors import Invalid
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
_DRAWN_TWICE = (
    "the program and its jobs may have drawn the same random numbers, since both used a generator "
    "whose method {!r} is kept in a variable; call it on the generator, or give each its own"
)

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
# By the ID of the generator, or of a sampler that draws from it.
_guards: dict[int, _Guard] = {}
# Those that `end_job` must look at.
_in_use: set[_Guard] = set()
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


class Watch:
    """Counts the program among the processes that may draw. Make it before the fork."""

    def __init__(self, found: list[Any]) -> None:
        with _lock:
            self.offers = offer(found)
            self._guards = _guard_all(self.offers, found, claims_file(), _Guard.watch_program)

    def close(self) -> None:
        """Call this after the children. Raise if the program's unseen draws may repeat theirs."""
        with _lock:
            guards, self._guards, self.offers = self._guards, [], []
            clashes = [each.stored_method for each in guards if each.has_clashed()]
            for each in guards:
                each.end_loop()
            if not _guards:
                hooks.undo_all()
        if clashes:
            raise Invalid(_DRAWN_TWICE.format(clashes[0]))


def guard(offers: list[Offer], found: list[Any], claims: int) -> None:
    """Call this in a copy of the program, before it runs a job or forks those that do."""
    _looking.clear()
    for each in {*_guards.values()}:
        each.close()
    _in_use.clear()
    for each in found:
        if _guard_kind(each) is _BitsGuard:  # another thread of the program may have been drawing
            _BitsGuard.anchor(each)._at_fork_reinit()
    _guard_all(offers, found, claims, _Guard.watch_jobs)


def enter_child(is_alone: bool, keeps_globals: bool) -> None:
    """Settle the generators whose first use cannot be seen."""
    for each in {*_guards.values()}:
        if each.stored_method:
            each.assume_use(may_go_on=is_alone)
    if keeps_globals:
        return
    if numpy := sys.modules.get("numpy.random"):  # libraries save and restore this one's state
        bits = numpy.mtrand._rand._bit_generator
        if known := _guards.get(id(bits)):
            known.close()
        _reseed_bits(bits, [numpy.mtrand._rand])
    if rdkit := sys.modules.get("rdkit.rdBase"):
        rdkit.SeedRandomNumberGenerator(random.getrandbits(31))
    if chem := sys.modules.get("rdkit.Chem"):  # only this seeds the one behind conformers
        chem.MolToRandomSmilesVect(chem.Mol(), 0, randomSeed=random.randrange(1, 1 << 31))
    if torch := sys.modules.get("torch"):
        torch.default_generator.seed()


def end_job() -> None:
    if _in_use:
        with _lock:
            ending = [*_in_use]
            _in_use.clear()
            for each in ending:
                each.end_job()


def _guard_all(
    offers: list[Offer], found: list[Any], claims: int, start: Callable[[_Guard], None]
) -> list[_Guard]:
    wrappers, guards = _wrappers(found), []
    stored = {
        (id(each.__self__), getattr(each, "__name__", ""))
        for each in found
        if isinstance(each, _METHODS)
    }
    samplers = _samplers(found)
    slots = {id(_unwrapped(each)): (_unwrapped(each), slot) for each, slot in offers}
    for key, (generator, slot) in slots.items():
        earlier, kind = _guards.get(key), _guard_kind(generator)
        if kind is None or (earlier and not earlier.loops):  # a job has called `space.work`
            continue
        if earlier:
            earlier.close()
        keys = [key, *samplers[key]]
        new = kind(generator, (claims, slot), wrappers[key], keys)
        new.loops = earlier.loops if earlier else 0
        for name in kind.direct_uses:
            if any((each, name) in stored for each in keys):
                new.stored_method = name
        start(new)
        guards.append(new)
    return guards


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


def _samplers(found: list[Any]) -> defaultdict[int, list[int]]:
    """Return the IDs of SciPy's samplers by that of their bit generator, whose lock they skip."""
    samplers, kinds = defaultdict(list), _sampler_kinds()
    for sampler in (each for each in found if issubclass(type(each), kinds)):
        hooks.watch(kinds[0], "rvs", on_get=_before_use)
        for part in gc.get_referents(sampler):
            if (bits := _unwrapped(part)) is not part:
                samplers[id(bits)].append(id(sampler))
    return samplers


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
        if issubclass(kind, numpy.BitGenerator):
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
    """Watches one generator until this process first draws from it or sets its state.

    After the first job of all that uses it, it watches once more, for a second.
    """

    # The methods that no hook sees if the program has stored them in variables.
    direct_uses: tuple[str, ...] = ()
    stored_method = ""
    # How many running loops watch the program through this. A child's guards have none.
    loops = 0
    _is_watching = _has_own_stream = _was_unclaimed = False
    # Whether the state has been read, and set, since the watch began.
    _was_read = _was_rewritten = False
    # The thread that is inside this guard, whose calls it must not take for the program's.
    _own_thread: int | None = None
    _start: bytes

    def __init__(
        self, generator: Any, byte: tuple[int, int], wrappers: list[Any], keys: list[int]
    ) -> None:
        self._generator, self._byte, self._wrappers, self._keys = generator, byte, wrappers, keys
        _guards.update(dict.fromkeys(keys, self))

    @classmethod
    def saved(cls, generator: Any) -> bytes:
        return pickle.dumps(cls._state(generator))

    @classmethod
    def digest(cls, generator: Any) -> bytes:
        return hashlib.sha256(cls.saved(generator)).digest()

    def watch_program(self) -> None:
        self.loops += 1
        if self.stored_method:  # a child's claim of it does not show that any job draws
            self._was_unclaimed = not _marks(self._byte[1]) & _CLAIMED
        else:
            self._watch()

    def watch_jobs(self) -> None:
        if not self.stored_method:
            self._watch()

    def assume_use(self, may_go_on: bool) -> None:
        """Take a stream of its own now. Only its state will show whether jobs use it."""
        with self._inside():
            self._has_own_stream = True
            if not (may_go_on and _claim(*self._byte)):
                self._reseed()
            self._start = self.digest(self._generator)
            _in_use.add(self)

    def before_use(self) -> None:
        if self._is_alert():
            with self._inside():
                if self._is_watching:  # no other thread came first
                    self._use()
                    self._stand_down()

    def before_read(self) -> None:
        if self._is_alert() and not self.loops:
            self._was_read = True
            _in_use.add(self)

    def before_set(self, is_seed: bool) -> None:
        if self._own_thread == threading.get_ident():
            return
        if self.loops and not is_seed:  # the program has no job's end, so its next draw decides
            self._was_rewritten = True
            if not (self._is_watching or self._has_own_stream or self.stored_method):
                with self._inside():
                    if self.loops:
                        self._is_watching = True
                        self._hook()
            return
        self._was_rewritten |= self._was_read
        if self._is_watching:
            with self._inside():
                self._stand_down()

    def end_job(self) -> None:
        with self._inside():
            is_changed = self._start != (now := self.digest(self._generator))
            if self.stored_method:
                self._start = now
                if not is_changed or _count_job(*self._byte):
                    _in_use.add(self)
                return
            if is_changed and self._was_read and not self._was_rewritten:  # it has only drawn
                self._take_stream()
            if self._has_own_stream or not is_changed:
                self._watch()
            self._was_read = self._was_rewritten = False

    def has_clashed(self) -> bool:
        marks, known = _marks(self._byte[1]), _offered.get(self._keys[0])
        if not (known and self._was_unclaimed and marks & _CLAIMED and marks & _USED):
            return False
        is_changed = known.state != self.saved(self._generator)
        return is_changed and self.follows(self._generator, pickle.loads(known.state))

    def end_loop(self) -> None:
        """The program must not draw what jobs have shared."""
        key, slot = self._keys[0], self._byte[1]
        latest = _guards.get(key, self)  # a later loop's has taken this one's place
        with latest._inside():
            if (known := _offered.get(key)) and known.slot == slot and _marks(slot) & _SHARED:
                latest._step_away()
            latest.loops -= 1
            if not latest.loops:
                latest.close()

    def close(self) -> None:
        with self._inside():
            self._stand_down()
            for key in self._keys:
                _guards.pop(key, None)

    def _is_alert(self) -> bool:
        return self._is_watching and self._own_thread != threading.get_ident()

    @contextmanager
    def _inside(self) -> Iterator[None]:
        with _lock:
            before, self._own_thread = self._own_thread, threading.get_ident()
            try:
                yield
            finally:
                self._own_thread = before

    def _watch(self) -> None:
        with self._inside():
            self._start = self.digest(self._generator)
            self._is_watching = True
            self._hook()

    def _stand_down(self) -> None:
        self._unhook()
        self._is_watching = False

    def _use(self) -> None:
        if self.loops:
            if not self._was_rewritten or self._start == self.digest(self._generator):
                self._has_own_stream = _claim(*self._byte)
                if not self._has_own_stream:
                    self._step_away()
        elif self._start == self.digest(self._generator):
            is_first = not self._was_read and self._take_stream()
            if is_first:
                _in_use.add(self)

    def _take_stream(self) -> bool:
        """Return whether this is the first job of all to use the generator."""
        if not self._has_own_stream and not _claim(*self._byte):
            self._reseed()
        self._has_own_stream = True
        return _count_job(*self._byte)

    def _step_away(self) -> None:
        """The new state follows from the old, so a seeded program's numbers repeat in each run."""
        with suppress(*_UNSEEDABLE):
            seed = int.from_bytes(self.digest(self._generator), "big")
            self.seed(self._generator, self._wrappers, seed)
            # Forks of the program step to the same state, so no child goes on from it.
            _claim(claims_file(), _remember(self._generator, type(self), _new_slot()))

    @staticmethod
    def follows(generator: Any, earlier: Any) -> bool:
        """Return whether use has led from an earlier state to this one, and not a new seed."""
        raise NotImplementedError

    @staticmethod
    def seed(generator: Any, wrappers: list[Any], seed: int) -> None:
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
    def seed(generator: Any, wrappers: list[Any], seed: int) -> None:
        type(generator).seed(generator, seed)

    def _hook(self) -> None:
        if type(self._generator) is not random.Random:
            _hook_super()
        for name, hook in _STATE_HOOKS.items():  # stored methods end in the native base class
            hooks.watch(random.Random.__mro__[1], name, on_get=hook)
        for name in *self._USES, *_STATE_HOOKS:
            vars(self._generator).setdefault(name, functools.partial(_call, self._generator, name))

    def _unhook(self) -> None:
        own = vars(self._generator)
        for name in *self._USES, *_STATE_HOOKS:
            if getattr(own.get(name), "func", None) is _call:
                del own[name]

    def _reseed(self) -> None:
        self.seed(self._generator, [], int.from_bytes(os.urandom(32), "big"))


class _BitsGuard(_Guard):
    """Stands in for the lock that NumPy takes before every draw."""

    direct_uses = "advance", "rvs"

    @functools.cached_property
    def _lock(self) -> Any:
        return self.anchor(self._generator)

    @staticmethod
    def follows(generator: Any, earlier: Any) -> bool:
        def draw(state: Any, words: int) -> bytes:
            (copy := type(generator)()).state = state
            return bytes(copy.random_raw(words))

        return draw(generator.state, 4) in draw(earlier, _SEARCHED_WORDS)

    @staticmethod
    def seed(generator: Any, wrappers: list[Any], seed: int) -> None:
        _reseed_bits(generator, wrappers, seed)

    @staticmethod
    def anchor(generator: Any) -> Any:
        lock = generator.lock
        return vars(lock)["_lock"] if isinstance(lock, _BitsGuard) else lock

    def acquire(self, *values: Any, **named: Any) -> object:
        if threading.get_ident() not in _looking:
            _before_use(self._generator)  # a wrapper that was made meanwhile keeps an old guard
        return self._lock.acquire(*values, **named)

    def release(self, *_: object) -> None:
        self._lock.release()

    __enter__, __exit__ = acquire, release

    def _hook(self) -> None:
        _hook_bits_kind(self._generator.__class__)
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
    spawner: Any = None

    @staticmethod
    def anchor(generator: Any) -> object:
        return generator.pool

    @staticmethod
    def follows(generator: Any, earlier: Any) -> bool:
        return True

    @staticmethod
    def seed(generator: Any, wrappers: list[Any], seed: int) -> None:
        state = generator.state | {"n_children_spawned": seed % (1 << 31)}
        sys.modules["numpy.random"].SeedSequence.__init__(generator, **state)

    def _hook(self) -> None:
        hooks.watch(sys.modules["numpy.random"].SeedSequence, "spawn", on_get=_spawner)

    def _reseed(self) -> None:
        seeds, kind = self._generator, sys.modules["numpy.random"].SeedSequence
        longer_key = *seeds.spawn_key, int.from_bytes(os.urandom(16), "big")
        state = seeds.state | {"spawn_key": longer_key}
        if self.stored_method:
            kind.__init__(seeds, **state)
        else:
            self.spawner = kind(**state)


def _reseed_bits(bits: Any, wrappers: list[Any], *seed: int) -> None:
    state = bits.state | type(bits)(*seed).state
    bits.state = state
    for each in wrappers:
        if hasattr(each, "set_state"):  # it keeps every second normal number for its next call
            each.set_state(state | {"has_gauss": 0, "gauss": 0.0})


def _before_use(generator: object) -> None:
    if known := _guards.get(id(generator)):
        known.before_use()


def _before_read(generator: object) -> None:
    if known := _guards.get(id(generator)):
        known.before_read()


def _before_set(generator: object) -> None:
    if known := _guards.get(id(_unwrapped(generator))):
        known.before_set(is_seed=False)


def _before_seed(generator: object) -> None:
    if known := _guards.get(id(generator)):
        known.before_set(is_seed=True)


_STATE_HOOKS = {"getstate": _before_read, "setstate": _before_set, "seed": _before_seed}


def _call(generator: object, name: str, /, *values: Any, **named: Any) -> object:
    _STATE_HOOKS.get(name, _before_use)(generator)
    return getattr(type(generator), name)(generator, *values, **named)


def _spawner(seeds: object) -> object:
    _before_use(seeds)
    return getattr(_guards.get(id(seeds)), "spawner", None)


def _hook_super() -> None:
    """A subclass's calls through `super` pass the instance's attributes by."""

    def hooked(method: Any) -> Callable[..., object]:
        @functools.wraps(method)
        def call(generator: object, *values: Any, **named: Any) -> object:
            _before_use(generator)
            return method(generator, *values, **named)

        return call

    for name in _PythonGuard._USES:
        if not hooks.is_hooked(random.Random, name):
            hooks.put(random.Random, name, hooked(getattr(random.Random, name)))


def _hook_bits_kind(kind: type) -> None:
    if hooks.is_hooked(kind, "state"):
        return
    # Numba and other native code draw through the last three, and take no lock.
    for name in "advance", "capsule", "cffi", "ctypes":
        hooks.watch(kind, name, on_get=_before_use)
    hooks.watch(kind, "_legacy_seeding", on_get=_before_seed)
    hooks.watch(kind, "state", on_get=_before_read, on_set=_before_set, wrap=_only_looking())
    hooks.watch(kind, "jumped", wrap=_only_looking())
    legacy = sys.modules["numpy.random"].RandomState
    hooks.watch(legacy, "set_state", on_get=_before_set)  # before it takes the lock
    for name in "get_state", "__getstate__", "__reduce__":
        hooks.watch(legacy, name, wrap=_only_looking())


@contextmanager
def _only_looking() -> Iterator[None]:
    _looking.append(thread := threading.get_ident())
    try:
        yield
    finally:
        _looking.remove(thread)
