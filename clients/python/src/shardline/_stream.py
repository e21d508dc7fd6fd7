"""The bytes of one connection to a node, and whether that node is still alive."""

from __future__ import annotations

import math

from . import _wire
from ._clock import Clock

# A node is pinged when a request has gone unanswered for this long. Each answered
# ping doubles the wait, so blocked workers cost little.
_FIRST_PING_AFTER = 0.25
_BUSY_PING_EVERY = 3.5
_IDLE_PING_EVERY = 30.0
_LEAST_PATIENCE = 0.75
_MOST_PATIENCE = 12.0
_LAST_CHANCE = 0.25
_SLOW_LINK_BYTES_PER_SECOND = 1e6
# Requests count from 1, so a pong is never taken for a reply.
_PING = _wire.frame({"op": _wire.PING, "slot": 0, "seq": 0})


class Stream:
    """Frames in and out. Its owner moves `outgoing` to a socket and feeds it what arrives."""

    def __init__(self, clock: Clock, previous: Stream | None) -> None:
        self.outgoing = bytearray()
        self.opened_at = clock.now
        # Why the owner should now close the socket and connect again.
        self.broken: str | None = None
        self._clock = clock
        self._incoming = bytearray()
        self._ping_every = _FIRST_PING_AFTER
        self._patience = _LEAST_PATIENCE
        self._quiet_since = clock.now
        self._unanswered_bytes = 0
        self._pong_by = math.inf
        self._last_chance: bool = False
        # When node after node seems dead they are more likely slow, and hopping makes it worse.
        if previous and previous._last_chance and clock.now - previous.opened_at < 60:
            self._patience = min(2 * previous._patience, _MOST_PATIENCE)

    def send(self, request: _wire.Message) -> None:
        frame = _wire.frame(request)
        self.outgoing += frame
        if not self._unanswered_bytes:
            self._quiet_since = self._clock.now
        self._unanswered_bytes += len(frame)
        self._ping_every = _FIRST_PING_AFTER

    def feed(self, data: bytes) -> list[_wire.Message]:
        """Return the frames that data completes. Raises ConnectionError on nonsense."""
        self._heard()
        buffer = self._incoming
        buffer += data
        messages = []
        while len(buffer) >= _wire.HEADER_BYTES:
            end = _wire.HEADER_BYTES + _wire.body_size(buffer[: _wire.HEADER_BYTES])
            if len(buffer) < end:
                break
            messages.append(_wire.parse(buffer[_wire.HEADER_BYTES : end]))
            del buffer[:end]
        return messages

    def check(self, waiting: bool, holding: bool) -> float:
        """Ping the node or give it up if that is due, and return when to check again."""
        now = self._clock.now
        if self._pong_by == math.inf:
            quiet = _BUSY_PING_EVERY if holding else _IDLE_PING_EVERY
            ping_at = self._quiet_since + (self._ping_every if waiting else quiet)
            if now < ping_at:
                return ping_at
            ahead = max(self._unanswered_bytes, len(self.outgoing))
            self._pong_by = now + self._patience + ahead / _SLOW_LINK_BYTES_PER_SECOND
            self._ping_every = min(2 * self._ping_every, _BUSY_PING_EVERY)
            self.outgoing += _PING
        elif now >= self._pong_by and self._last_chance:
            self.broken = "the node stopped answering"
        elif now >= self._pong_by:
            # A pause too short for the clock to notice may have held the ping back.
            self._pong_by, self._last_chance = now + _LAST_CHANCE, True
        return self._pong_by

    def _heard(self) -> None:
        self._quiet_since = self._clock.now
        self._unanswered_bytes = 0
        self._pong_by = math.inf
        self._last_chance = False
