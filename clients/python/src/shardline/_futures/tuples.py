"""The tuples by which executors and workers talk."""

from __future__ import annotations

import msgpack

from .._transport.wire import packer

CALL = "shardline.call"
CALLS = CALL, str, int, bytes, bytes
"""Its executor's name, its number, and the parts of its function and of its arguments."""

# These stand in place of a name, which cannot start with a dot.
EVAL, DELETE_VALUES = ".eval", ".delete"
# This begins the made-up name of an executor that has none.
UNNAMED = ".unnamed/"

RETURNED, RAISED, CRASHED, CANCELLED = range(4)
"""How a call has ended. An outcome has its call's number, one of these, and parts."""

# A part that is larger is stored as a value.
INLINE_BYTES = 32 << 10

Part = bytes | str
"""Some bytes, or the reference to a value that has them."""


def outcomes_of(executor: str) -> str:
    """Return the first field of an executor's outcomes."""
    return f"shardline.outcome/{executor}"


def sign_of(executor: str) -> tuple[str, str, int, bytes, bytes]:
    """Return the tuple that exists while an executor without a name wants its calls run.

    It has the shape of a call, so that a pattern which spares calls spares it too.
    """
    return "shardline.open", executor, 0, b"", b""


def join(*parts: Part) -> bytes:
    joined: bytes = packer.pack(parts)
    return joined


def split(joined: bytes) -> list[Part]:
    parts: list[Part] = msgpack.unpackb(joined)
    return parts


def refs(joined: bytes) -> list[str]:
    return [part for part in split(joined) if isinstance(part, str)]
