"""Tells whether a random generator in a call's function, as in a method's object, is its own."""

from __future__ import annotations

import pickle

SHARED = (
    "is a random generator that other calls have too, so that all would draw the same numbers; "
    "give each call a generator or a seed of its own as an argument"
)
_REMEMBERED = 1024


class Generators:
    def __init__(self) -> None:
        # Each generator, which keeps its ID taken, with its state and the copy that got it so.
        self._sent: dict[int, tuple[object, bytes, object]] = {}

    def is_own(self, copy: object, generator: object) -> bool:
        state = pickle.dumps(generator)
        _, sent, owner = self._sent.pop(id(generator), (None, b"", None))
        owner = owner if sent == state else copy
        self._sent[id(generator)] = generator, state, owner
        if len(self._sent) > _REMEMBERED:
            del self._sent[next(iter(self._sent))]
        return owner is copy
