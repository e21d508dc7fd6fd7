"""What replies say about wide bags. See "Wide bags" in docs/internals/protocol.md."""

from __future__ import annotations

import msgpack

from . import wire
from .wire import Message

_TAKES = wire.TAKES | {wire.MOVE, wire.REQUEUE}
# An out's hint lapses once the outs that follow it have had no answer for this long,
# as its shard may be down.
_HINT_PATIENCE_SECONDS = 1.0
_MAX_HINTS = 256


class WideBags:
    def __init__(self) -> None:
        self._tokens: dict[int, int] = {}
        # Each bag's hint for outs, and when one first followed it.
        self._hints: dict[tuple[object, ...], tuple[object, float | None]] = {}

    def prepare(self, request: Message, now: float) -> None:
        """Add to a request that is about to be sent for the first time."""
        if "name" in request:
            return
        if self._tokens and request["op"] in _TAKES:
            if token := self._tokens.get(request["space"]):
                request["token"] = token
        elif self._hints and request["op"] == wire.OUT and (bag := _bag_of(request)) in self._hints:
            attempt, used_at = self._hints[bag]
            if used_at is None:
                self._hints[bag] = attempt, now
            if used_at is None or now - used_at < _HINT_PATIENCE_SECONDS:
                request["attempt"] = attempt

    def hear(self, request: Message, reply: Message) -> None:
        """Take in a final reply."""
        if "token" in reply:
            self._tokens[request.get("space") or reply["space"]] = reply["token"]
        if request["op"] != wire.OUT or "name" in request:
            return
        if "hint" in reply:
            if len(self._hints) >= _MAX_HINTS:
                self._hints.clear()
            self._hints[_bag_of(request)] = reply["hint"], None
        elif "attempt" in request:
            self._hints.pop(_bag_of(request), None)


def _bag_of(out: Message) -> tuple[object, ...]:
    """Return the space and bag of an out's first tuple, and that of a group's first member."""
    items = msgpack.Unpacker(use_list=False, read_size=1024)
    items.feed(out["tuples"])
    bags: list[object] = [out["space"]]
    is_last_job = False
    for item in items:
        if isinstance(item, dict):
            is_last_job = item.get("delay_ms") == wire.UNTIL_GROUP_ENDS
        elif isinstance(item, tuple):
            bags.append((*item[:1], *map(type, item)))
            if not is_last_job:
                break
    return tuple(bags)
