"""The text by which a tuple refers to a large value."""

from __future__ import annotations

import base64
import re
import struct
from typing import NamedTuple

from .._transport.wire import Message
from ..errors import Invalid

_PREFIX = "value-"
_TEXT = re.compile(_PREFIX + r"([\w-]{80})", re.ASCII)
_LAYOUT = struct.Struct(">QIQQ32s")


class ValueInfo(NamedTuple):
    """A large value, its size in bytes, and when it was stored, in seconds since 1970."""

    ref: str
    size: int
    stored: float


class Ref(NamedTuple):
    """It names one put, and says what its bytes are."""

    space: int
    shard: int
    serial: int
    size: int
    hash: bytes

    def __str__(self) -> str:
        return _PREFIX + base64.urlsafe_b64encode(_LAYOUT.pack(*self)).decode()

    @classmethod
    def parse(cls, given: str | ValueInfo) -> Ref:
        text = given.ref if isinstance(given, ValueInfo) else given
        if not isinstance(text, str) or not (found := _TEXT.fullmatch(text)):
            raise Invalid(f"{text!r:.100} is not a reference to a value, such as put returns")
        return cls(*_LAYOUT.unpack(base64.urlsafe_b64decode(found[1])))

    @classmethod
    def of(cls, space: int, value: Message) -> Ref:
        get = value.get
        return cls(space, get("shard", 0), get("serial", 0), get("size", 0), get("hash", b""))

    def request(self, op: int, piece: int = 0) -> Message:
        value = self._asdict() | {"piece": piece}
        return {"op": op, "space": value.pop("space"), "value": value}
