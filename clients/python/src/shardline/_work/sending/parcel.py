"""Pickles a value with cloudpickle, and lists all else that a child needs for it.

A parcel may go on from another, as a function does from its `setup`, and arguments from their
function. What the earlier one holds is then only referred to, and stays one object in the child.
"""

from __future__ import annotations

import functools
import marshal
import pickle
import re
import zlib
from collections.abc import Callable, Iterable
from functools import cached_property, lru_cache
from typing import Any, NamedTuple

from ..._transport.lifecycle import Client
from ...errors import Invalid
from . import log_hooks, objects, program, receiver, reruns, settings
from .digests import (
    Digester,
    place_of,
    value_at,
)
from .pickler import HAS_TOKEN, Pickler
from .program import Place
from .reach import Reach


class Options(NamedTuple):
    client: Client | None = None
    """If it is given, the parcel is stored in this client's cluster, and may be opened anywhere."""
    known: dict[str, object] | None = None
    """The value of the parcel of settings that goes with this one."""
    is_setup: bool = False
    are_arguments: bool = False
    uses_libraries: bool = True
    find_program: Callable[[], program.Program] = program.current
    is_repeat: Callable[[object], bool] = lambda _: True
    """Whether another copy has this random generator, which is not in a variable, as it is now."""


class Parcel:
    """`parts` has a manifest, a pickle, and then the pickle's large buffers."""

    def __init__(
        self,
        value: object,
        options: Options,
        after: Parcel | None = None,
        shared: Iterable[object] = (),
    ) -> None:
        """shared are arrays that must be sent whole, since a later parcel has views of them."""
        self.value: Any = value
        self.after, self.options = after, options
        # What a failed try has shown: the variables to leave out, the objects that are variables
        # of a child, and the arrays whose views must stay views.
        self.uncopied: dict[Place, str] = {}
        self.compared: dict[int, Place] = dict(after.compared) if after else {}
        self.shared = {id(each): each for each in shared}
        # What `is_repeat` has said of each generator, since it is asked only once.
        self.repeats: dict[int, bool] = {}
        with objects.whole_molecules():
            while not (pickler := Pickler(self)).succeeds():
                pass
        self.pickler: Pickler = pickler
        self.reach: Reach = pickler.reach
        self.compared = self.reach.compared
        if options.is_setup:
            self.reach.names_of_setup = self.reach.names
        self.reach.check()
        self.parts: list[bytes | memoryview] = [self._manifest(), *pickler.parts()]
        token = options.client.target.token.encode() if options.client else b""
        if token and any(re.search(re.escape(token), part) for part in self.parts):
            raise Invalid(f"the call holds something that {HAS_TOKEN}")

    def _manifest(self) -> bytes:
        reach, client = self.reach, self.options.client
        sources = reach.program.sources([*reach.imports, *reach.unloaded])
        token = client.target.token if client else ""
        manifest = receiver.Manifest(
            {name: _compressed(source, token) for name, source in sources.items()},
            [] if self.options.are_arguments else list(reach.program.own),
            [] if self.options.are_arguments else reach.program.dependencies,
            {} if self.options.are_arguments else reruns.take_samples(reach.program),
            list(reach.imports),
            reach.program.plugins if self.options.uses_libraries else [],
            reach.program.folders,
            reach.namespaces,
            reach.copied,
            reach.left_out,
            reach.needed(),
            reach.constants,
            {place: tuple(each) for place, each in reach.expected.items()},
            self.pickler.lines,
            dict.fromkeys(reach.hashing, hash(receiver.HASH_SAMPLE)),
        )
        return pickle.dumps(tuple(manifest), pickle.HIGHEST_PROTOCOL)

    @cached_property
    def held(self) -> dict[int, tuple[int, int]]:
        """For the ID of each object here or in an earlier parcel: which parcel, and where in it."""
        earlier = self.after.held if self.after else {}
        memo = self.pickler.memo.copy()
        return {key: (self.depth, each[0]) for key, each in memo.items()} | earlier

    @property
    def depth(self) -> int:
        return self.after.depth + 1 if self.after else 0

    def hooks_held(self, known: dict[str, object]) -> list[object]:
        """Return the log hooks of these settings of which this parcel has a part."""
        borrowed = set(map(id, self.pickler.borrowed))
        return [
            hook.value
            for key, hooks in log_hooks.by_parts(known).items()
            if key in borrowed or (key in self.held and self.held[key][0] == self.depth)
            for hook, _ in hooks
        ]

    def is_current(self) -> bool:
        """Return True if a new parcel would surely be the same. This takes little time."""
        facts = self.reach.facts
        return (
            facts is not None
            and self.reach.program is program.current()
            and all(read() is value for read, value in facts)
        )


def of_settings(known: dict[str, object], options: Options) -> Parcel:
    """A log filter or a record factory that cannot be copied refuses only a job that meets it."""
    options = options._replace(uses_libraries=False)

    def sendable(hook: object) -> object:
        try:
            Parcel(hook, options)
        except Invalid as refusal:
            return functools.partial(settings.refuse_record, f"logging needs a hook: {refusal}")
        return hook

    try:
        return Parcel(known, options)
    except Invalid:
        return Parcel(settings.with_log_hooks(known, sendable), options)


class Fingerprint:
    """Tells later whether the program has changed what a parcel holds or reaches."""

    def __init__(
        self, parcel: Parcel, value: object = None, kind: type[Digester] = Digester
    ) -> None:
        """value is what matters in place of the parcel's value, if it is given."""
        self._kind = kind
        digester, self._value = kind(), parcel.value if value is None else value
        self._digest = digester.of(self._value)
        self._objects, self._variables = digester.parts(), {}
        for place in parcel.reach.places - parcel.reach.left_out.keys():
            self._variables[place] = digester.of(value_at(place), place)
            self._objects |= digester.parts()

    def has_changed(self) -> bool:
        return self._kind().of(self._value) != self._digest or self._any_differs(self._variables)

    def has_changed_for(self, later: Parcel) -> bool:
        """Look only at what a later parcel has from this one."""
        for each in later.pickler.borrowed:
            is_named = callable(each) and place_of(each)
            if not is_named and self._objects.get(id(each), (0, b""))[1] != Digester().of(each):
                return True
        alone = Parcel(later.value, later.options._replace(uses_libraries=False))
        return self._any_differs(self._variables.keys() & alone.reach.places)

    def _any_differs(self, places: Iterable[Place]) -> bool:
        return any(self._kind().of(value_at(e), e) != self._variables[e] for e in places)


@lru_cache(1024)
def _compressed(source: program.Source, token: str) -> bytes:
    if token and token in source.text:
        raise Invalid(f"{source.path} {HAS_TOKEN}")
    return zlib.compress(marshal.dumps(tuple(source), 2))
