"""Gives a child its own random numbers, and keeps the streams that jobs derive from the program's.

Until a generator is first drawn from, it goes on showing the program's state. So copies and jumps
of it are those of a plain loop. The first process to draw from one of NumPy's goes on from that
state, so a generator for each job repeats too.
"""

from __future__ import annotations

import fcntl
import functools
import hashlib
import os
import pickle
import random
import sys
from collections.abc import Callable
from contextlib import suppress
from typing import Any

from ..errors import Invalid
from .queue import temporary_file

# What a kind of the program's own may raise.
_UNSEEDABLE = TypeError, NotImplementedError
_DRAWN_FROM = (
    "the job drew from a NumPy bit generator of the program's, as other processes would too; "
    "wrap it in numpy.random.Generator before space.work, or use its jumped()"
)
# For each generator and state that children were offered, its byte in the file of claims.
_slots: dict[tuple[int, bytes], int] = {}
_claims_file = functools.cache(temporary_file)


def kinds() -> tuple[type, ...]:
    if numpy := sys.modules.get("numpy.random"):
        return random.Random, *_wrappers(), numpy.BitGenerator, numpy.SeedSequence
    return (random.Random,)


def _wrappers() -> tuple[type, ...]:
    numpy = sys.modules["numpy.random"]
    return numpy.Generator, numpy.RandomState


class Generators:
    def __init__(self, found: list[Any]) -> None:
        self._found = found
        # Bit generators with no wrapper cannot hide a new state, so they keep theirs.
        self._bare: list[tuple[Any, bytes]] = []
        self._offered: dict[int, int] = {}

    def offer_states(self) -> None:
        """Call this in the program, whose generators do not advance from one loop to the next."""
        if numpy := sys.modules.get("numpy.random"):
            found: list[Any] = [each for each in self._found if isinstance(each, _wrappers())]
            for each in found:
                if each is not numpy.mtrand._rand:
                    with suppress(*_UNSEEDABLE):
                        state = hashlib.sha256(pickle.dumps(each._bit_generator.state)).digest()
                        self._offered[id(each)] = _slots.setdefault((id(each), state), len(_slots))
                        _claims_file()

    def keep_states(self) -> None:
        """Go on from all of the program's states, so that no later child does."""
        for slot in self._offered.values():
            _claim(slot)

    def reseed(self) -> None:
        for each in self._found:
            if isinstance(each, random.Random):
                with suppress(*_UNSEEDABLE):
                    _reseed_python(each)
        if numpy := sys.modules.get("numpy.random"):
            self._reseed_numpy(numpy)
        if rdkit := sys.modules.get("rdkit.rdBase"):
            rdkit.SeedRandomNumberGenerator(random.getrandbits(31))
        if chem := sys.modules.get("rdkit.Chem"):  # only this seeds the one behind conformers
            chem.MolToRandomSmilesVect(chem.Mol(), 0, randomSeed=random.randrange(1, 1 << 31))
        if torch := sys.modules.get("torch"):
            torch.default_generator.seed()

    def check(self) -> None:
        """Fail a job whose numbers a sibling may have drawn too. Later jobs get their own."""
        drawn = [bits for bits, state in self._bare if pickle.dumps(bits.state) != state]
        if drawn:
            self._bare = [each for each in self._bare if each[0] not in drawn]
            for bits in drawn:
                bits.state = type(bits)().state
            raise Invalid(_DRAWN_FROM)

    def _reseed_numpy(self, numpy: Any) -> None:
        wrapped = set()
        for kind in _wrappers():
            for each in [each for each in self._found if isinstance(each, kind)]:
                bits: Any = each._bit_generator  # type: ignore[attr-defined]
                wrapped.add(id(bits))
                with suppress(*_UNSEEDABLE):
                    # Libraries save and restore the global state, which must stay the child's.
                    is_global = each is numpy.mtrand._rand
                    own = type(bits)() if is_global else _stand_in_for(bits, numpy)
                    wrap = functools.partial(kind.__init__, each, own)  # type: ignore[misc]
                    if id(each) in self._offered:
                        own.lock = _FirstDraw(own, self._offered[id(each)], wrap)
                    wrap()
                    if id(each) in self._offered:
                        own.lock.is_armed = True  # wrapping may take the lock too
        for each in self._found:
            if isinstance(each, numpy.SeedSequence):  # only what it spawns changes
                settings = each.state | {"n_children_spawned": random.getrandbits(31)}
                numpy.SeedSequence.__init__(each, **settings)
            elif isinstance(each, numpy.BitGenerator) and id(each) not in wrapped:
                with suppress(*_UNSEEDABLE):
                    self._bare.append((each, pickle.dumps(each.state)))


def _claim(slot: int) -> bool:
    """Return whether this process is the first to ask."""
    file = _claims_file()
    fcntl.lockf(file, fcntl.LOCK_EX, 1, slot)
    try:
        is_first = os.pread(file, 1, slot) != b"x"
        os.pwrite(file, b"x", slot)
        return is_first
    finally:
        fcntl.lockf(file, fcntl.LOCK_UN, 1, slot)


class _FirstDraw:
    """Stands in for the lock that NumPy takes before every draw, until the first."""

    def __init__(self, bits: Any, slot: int, wrap: Callable[[], object]) -> None:
        self._bits, self._slot, self._wrap, self._lock = bits, slot, wrap, bits.lock
        self.is_armed = False

    def acquire(self, *arguments: Any) -> object:
        if self.is_armed:
            self.is_armed = False
            if self._bits.is_unused() and _claim(self._slot):
                self._bits.state = self._bits.unused[1]
            # The draw that is under way may hold no reference to this object.
            self._bits.lock, self._bits.first_draw = self._lock, self
            self._wrap()
        return self._lock.acquire(*arguments)

    def release(self, *_: object) -> None:
        self._lock.release()

    __enter__, __exit__ = acquire, release


def _reseed_python(generator: random.Random) -> None:
    real_state = functools.partial(type(generator).getstate, generator)
    program_s = real_state()
    generator.seed()
    own = real_state()
    # The module's own functions are bound already, so they show the real state.
    vars(generator)["getstate"] = lambda: program_s if real_state() == own else real_state()


def _stand_in_for(bits: Any, numpy: Any) -> Any:
    seeds = bits._seed_seq
    if isinstance(seeds, numpy.SeedSequence):  # a job may derive its seed from the entropy
        key = *seeds.spawn_key, random.getrandbits(128)
        seeds = numpy.SeedSequence(seeds.entropy, spawn_key=key, pool_size=seeds.pool_size)
    else:
        seeds = None
    kind: Any = type(bits)
    stand_in = _stand_in_kind(kind)(seeds)
    stand_in.unused = pickle.dumps(stand_in.state), bits.state
    return stand_in


@functools.cache
def _stand_in_kind(kind: Any) -> Any:
    class StandIn(kind):  # type: ignore[misc]
        # Its first state, and the program's that is shown for it.
        unused: tuple[bytes, object] = b"", None
        lock: object = None  # which makes it writable

        def __init__(self, seed: object = None) -> None:
            super().__init__(seed)
            self.lock = kind.lock.__get__(self)

        def is_unused(self) -> bool:
            return self.unused[0] == pickle.dumps(kind.state.__get__(self))

        @property
        def state(self) -> object:
            return self.unused[1] if self.is_unused() else kind.state.__get__(self)

        @state.setter
        def state(self, value: object) -> None:
            kind.state.__set__(self, value)

        def __reduce__(self) -> Any:
            plain = kind(self._seed_seq)
            plain.state = self.state
            return plain.__reduce__()

    StandIn.__name__ = kind.__name__  # a state carries this name
    return StandIn
