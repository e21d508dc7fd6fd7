"""Undoing a take whose tuples will not reach its caller.

Such a take keeps its slot, and so its shard's record of the tuples. The slot's next request is
then an undo, which stores them again from that record, however often it is sent.
"""

from __future__ import annotations

import base64
import struct
import weakref
import zlib
from collections import deque
from typing import Any

from . import wire
from .call import Call
from .wire import Message

_LARGE_ANSWER_BYTES = 16 << 10


def returns_tuples(call: Call[Any]) -> bool:
    """Whether call is a take whose tuples must go back if its caller does not get them."""
    request = call.request
    return request["op"] in (wire.IN, wire.INP) and "name" not in request and not call.discards


def needs_receipt(request: Message, reply: Message) -> bool:
    """Whether the shard keeps many bytes until the slot's next request."""
    if request["op"] not in (wire.IN, wire.INP, wire.UPDATE) or "name" in request:
        return False
    return len(reply.get("tuples", b"")) >= _LARGE_ANSWER_BYTES


def undo_of(take: Message) -> Message:
    same = {
        key: take[key] for key in ("slot", "stamp", "space", "pattern", "attempt") if key in take
    }
    return same | {"op": wire.UNDO, "seq": take["seq"] + 1}


def advice(client: int, undo: Message) -> str:
    """Say how any process can make an undo. docs/internals/protocol.md defines the ID."""
    attempt, shard, _ = undo.get("attempt", (0, 0, 0))
    data = struct.pack(">3Q4I", client, undo["seq"], undo["stamp"], undo["slot"], attempt, shard, 0)
    checksum = zlib.crc32(data + struct.pack(">Q", undo["space"]) + undo["pattern"])
    text = base64.urlsafe_b64encode(data + struct.pack(">I", checksum)).decode().rstrip("=")
    return f"to make sure that what it took is put back, repeat it with the ID undo-take-{text}"


class WonTakes:
    """The slots of takes that have won.

    An interrupt can come at any point on a tuple's way to its caller, so no line of code can say
    that it has arrived. A slot is kept until nothing refers to its call, which could undo it.
    """

    def __init__(self) -> None:
        self._slots: dict[weakref.ref[Call[Any]], int] = {}
        # Any thread appends to this.
        self._dropped: deque[weakref.ref[Call[Any]]] = deque()

    def __len__(self) -> int:
        return len(self._slots)

    def add(self, take: Call[Any]) -> None:
        self._slots[weakref.ref(take, self._dropped.append)] = take.request["slot"]

    def remove(self, take: Call[Any]) -> bool:
        """Return whether the take was here. Its slot is then the caller's."""
        return self._slots.pop(weakref.ref(take), None) is not None

    def takes(self) -> list[Call[Any]]:
        return [take for ref in self._slots if (take := ref()) is not None]

    def move_unused(self, free_slots: list[int]) -> None:
        while self._dropped:
            free_slots.append(self._slots.pop(self._dropped.popleft()))
