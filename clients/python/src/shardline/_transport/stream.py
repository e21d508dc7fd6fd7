"""The bytes of one connection to a node."""

from __future__ import annotations

from . import wire
from .clock import Clock
from .watchdog import Due, PongTimeout, Watchdog

# Requests count from 1, so a pong is never taken for a reply.
_PING = wire.frame({"op": wire.PING, "slot": 0, "seq": 0})
# This one follows a slow greeting, and shows whether the link was the cause.
_ROUND_TRIP_SLOT = 1
_HARMLESS = wire.READS | {wire.PING}


def _is_final(reply: wire.Message) -> bool:
    return bool(reply.get("seq")) and "offer" not in reply and not reply.get("move")


class Stream:
    """Frames in and out. Its owner moves `outgoing` to a socket and feeds it what arrives."""

    def __init__(self, clock: Clock, max_wait: PongTimeout, greeting_seconds: float) -> None:
        self.outgoing = bytearray()
        self.opened_at = clock.now
        # Why the owner should now close the socket and connect again.
        self.broken: str | None = None
        # Whether that is only the node's silence.
        self.is_silent = False
        # The nodes that were named by the `move` that broke it.
        self.toward: list[str] = []
        # Whether the first of them is to be tried before any other.
        self.try_first = False
        # Whether the cluster has answered a request, or may have been changed by one.
        self.binds = False
        self._incoming = bytearray()
        # When each slot's request was sent, in that order, and whether it may wait for a match.
        self._unanswered: dict[int, tuple[float, bool]] = {}
        self._watchdog = Watchdog(clock, max_wait, greeting_seconds)
        self._clock = clock
        if self._watchdog.is_distant:
            self.outgoing += wire.frame({"op": wire.PING, "slot": _ROUND_TRIP_SLOT, "seq": 0})

    def send(self, request: wire.Message, frame: bytes) -> None:
        self.binds = self.binds or request["op"] not in _HARMLESS
        self.outgoing += frame
        if request["seq"]:
            self._unanswered.pop(request["slot"], None)
            self._unanswered[request["slot"]] = self._clock.now, wire.may_block(request)
        self._watchdog.sent(len(frame))

    def note_drained(self, left_in_kernel: int) -> None:
        """Note that the node's side has made room for more, after a write had to wait."""
        self._watchdog.drained(left_in_kernel + len(self.outgoing))

    def feed(self, data: bytes) -> list[wire.Message]:
        """Return the frames that data completes. Raises ConnectionError on nonsense."""
        buffer = self._incoming
        buffer += data
        messages, is_held = [], False
        while len(buffer) >= wire.HEADER_BYTES:
            end = wire.HEADER_BYTES + wire.body_size(buffer[: wire.HEADER_BYTES])
            if len(buffer) < end:
                break
            message = wire.parse(buffer[wire.HEADER_BYTES : end])
            del buffer[:end]
            if is_held := "receipt" in message:
                continue
            if not message.get("seq") and message.get("slot") == _ROUND_TRIP_SLOT:
                took = self._clock.now - self.opened_at
                self._watchdog.round_trip = min(self._watchdog.round_trip, took)
            messages.append(message)
            if _is_final(message):
                self.binds = True
                self._note_answer(message.get("slot", 0))
        self._watchdog.heard(is_answer=bool(messages), is_held=is_held)
        return messages

    def _note_answer(self, slot: int) -> None:
        sent_at, may_block = self._unanswered.pop(slot, (0, True))
        if not may_block:
            self._watchdog.replied(self._clock.now - sent_at)
        if self._unanswered:
            self._watchdog.still_waits(next(reversed(self._unanswered.values()))[0])

    def check(self, waiting: bool, holding: bool) -> float:
        """Ping the node or give it up if that is due, and return when to check again."""
        if self.broken:
            return 0.0
        due, again = self._watchdog.check(waiting, holding, len(self.outgoing))
        if due is Due.PING:
            self.outgoing += _PING
        elif due is Due.LEAVING:
            self.broken, self.is_silent = "the node stopped answering", True
        return again
