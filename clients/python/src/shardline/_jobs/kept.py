"""The large tuples that this process's jobs have read, so that each crosses the network once.

A tuple is found only by the digest that a read has returned, so this decides no answer. Threads
and forks share it without a lock: at worst, a tuple is fetched again.
"""

from __future__ import annotations

from collections.abc import Callable
from typing import Any

from .._requests import operations
from .._requests.fields import Tuple
from .._requests.operations import Fields
from .._transport.call import Call, Steps
from .._transport.wire import Message

_MOST_BYTES = 64 << 20

# Each tuple has its size. The least recently used comes first.
_by_digest: dict[bytes, tuple[Tuple, int]] = {}


def find(digest: bytes) -> Tuple | None:
    if (entry := _by_digest.pop(digest, None)) is None:
        return None
    _by_digest[digest] = entry
    return entry[0]


def read(
    space: str, op: int, pattern: Fields, limit: Callable[[Call[Any]], Call[Any]]
) -> Steps[Tuple | None]:
    """Make an `rd` or `rdp`, and fetch its match only if that is not kept."""
    ask = operations.probe(space, op, pattern)
    match_of = ask.parse
    request = {**ask.request, "digests": True}
    answer = yield limit(
        operations.new_call(space, request, lambda reply: reply.get("digest") or match_of(reply))
    )
    if not isinstance(answer, bytes):
        small: Tuple | None = answer
        return small

    def keep(reply: Message) -> Tuple | None:
        if (found := match_of(reply)) is not None:
            _keep(reply["tuples"], found)
        return found

    ask.parse = keep
    large: Tuple | None = find(answer) or (yield limit(ask))
    return large


def _keep(encoded: bytes, found: Tuple) -> None:
    import hashlib

    _by_digest[hashlib.sha256(encoded).digest()] = found, len(encoded)
    room = _MOST_BYTES
    for digest, (_, size) in reversed(_by_digest.copy().items()):
        room -= size
        if room < 0:
            _by_digest.pop(digest, None)
